# Lengths that junk claimed kept real files from a desk

    Findings: G12
    Status: fixed
    Test: HiddenTipsTest

`FileFetcher` reserved room for every link by the length that its letter claimed, and many letters can claim any length for one tiny item. A
real file then got "this computer's disk is too full".

Nothing is reserved now. Before each round of each item, the desk checks that the rest of that item fits. The cost is that on a nearly full
disk several large downloads may each be left partial, where fewer would have been begun. The desk warns of that as before.

It was not run on a real network, and nor was the review's case.

**Attacked.** Claimed lengths could still do three things. Each junk letter cost a round trip to every host at every check, ahead of larger real files. A claim above the free space was reported as a full disk. Any other was blamed, until it expired, on a host that might be down.
The desk now compares the claim with the item's manifest first, asks once a check for an item that letters misdescribe, and says once that such files were never sent. The test now checks all three, and failed. A file that does not fit costs one round trip more.

A further reader read those cures, and found no fault in them.
