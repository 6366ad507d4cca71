# A receipt could precede the erasure that it stands for

    Findings: new
    Status: fixed
    Test: WriterTest.aReceiptComesOnlyOnceThePolicyHasHeardAndTheFloorHasErased
    Found by: a model reading the code, at bac96f4a

`Writer` set a batch's results before it told the policy and erased below floors. If one of those failed, only the leader's caller heard. The others got receipts, and so did a repeat of the write, with the deleted mail still on the disk. The policy never heard of the rest of the batch.

**Fix.** Results are set last, so such a failure refuses the whole batch. What the policy has yet to hear is kept, and comes before the next commit. A floor erases whenever it is offered, stored already or not.

**Cost.** Two queries for each repeated floor.
