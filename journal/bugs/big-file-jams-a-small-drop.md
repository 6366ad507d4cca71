# A large file filled a small drop, and never ended

    Findings: new
    Status: fixed
    Test: UnusualHistoriesTest.anUnfinishedFileNeverFillsTheDrop
    Found by: a model testing the clients, at 9300dcf1

**How it showed.** With a token of 20 MiB, a chat's file of 12 MiB got `peer_full`, and so did everyone else's texts, though the reader was online.

**Cause.** [An earlier fix](file-is-lost-between-two-machines.md) leaves a file's parts at the hosts until it is whole, with no bound but the drop's room.

**Fix.** `open` tells the quota, and `PendingAcks` holds at most an eighth of it. Beyond that the largest file's parts are acknowledged, since they are on the reader's disk.

**Cost.** Such a file can be finished only on the machine that began it. With the default token that takes five files of the largest size at once. A timer in place of the bound would have given up on every file whose sender had merely gone offline.
