# At hosts with no room for a pin, a message and its resend still erased each other

    Findings: K3
    Status: fixed
    Test: DropStoriesTest.norAtHostsWithNoRoomForAPin
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

[The earlier fix](message-and-resend-erase-each-other.md) pins a message before its repeat is erased. If the hosts refused the pin, for a quota, a full disk or a revoked token, the repeat was erased all the same.
The same story then lost a message that was `stored` and never acknowledged. The test injects the refusal at the owner's storage, and fills no real disk.

**The first fix,** in 3fd9f7bd. Without the pin the repeat stays, unshown. A later reader's pass tries again.

[An ack of a later message on the repeat's own stream](ack-erases-an-unpinned-repeat.md) still erased it, and was mended next.

**That fix has been replaced** by [the rule for erasing](../decisions/erasing-only-by-acks.md): no repeat is erased until a copy is acknowledged, and a note names the repeats that its ack has spared.
