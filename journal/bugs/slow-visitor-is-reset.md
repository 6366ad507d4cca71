# A slow visitor's downloads were reset while a fast one used the same site

    Findings: new
    Status: fixed
    Test: PeerAllowanceTest.norDoAFastVisitorsReceiptsMakeRoomForAnothersDownloads
    Found by: a model testing the core, at f14d457b

A visitor on 400 kbit/s fetched six files of 500 kB at once, twice. Nine of the twelve were reset after 45 to 51 s, as at bac96f4a. Without the fast visitor none was.

**Cause.** [The limit on bytes without a receipt](slow-site-resets-its-downloads.md) was the destination's, so one visitor's receipts made room for another's streams.

**Fix.** `SendWindows` keeps that limit for each peer too. In two runs on real processes, none of 24 downloads was reset.

**Cost.** A visitor that has no other connection starts at 256 KiB, so a longer answer can take one or two more round trips on a busy site too. In one comparison, a distant visitor's 900 kB took a median of 4.3 s, against 3.2.

[A narrower line still resets some](narrow-line-resets-parallel-downloads.md).

Since then [admission](../decisions/one-admission.md#the-second-day) has taken the place of the byte streams' own limit.
