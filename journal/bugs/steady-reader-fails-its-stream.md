# A steady but slow reader has accepted messages fail, with no fault

    Findings: new
    Status: open
    Test: SteadyReaderTest
    Found by: a model testing the core, at bac96f4a

**How it showed.** An application acknowledged 50 messages a second. Of 5,000 that were accepted for it, 1,988 failed with `timeout`.

**Cause.** A stream accepted 4,096 messages whatever the rate of receipts, and that reader needs 82 s for so many.

**A cure was built in 35bc9aed, and taken back.** A stream started with room for 512, and beyond that accepted what recent receipts would settle in 20 s. That passed this test, but [failed readers that acknowledge late or in batches](late-or-batched-acks-fail.md), which had worked.

**To try.** The same, but only while receipts keep coming: after 5 s with none, wake the sender and allow 4,096. A reader of under a dozen a second would still fail a first burst.
