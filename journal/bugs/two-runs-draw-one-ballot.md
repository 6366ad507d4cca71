# Two routers that draw the same ballot can show different copies of a keyed message

    Status: open
    Test: ReadingTest.twoRunsThatDrawTheSameBallotDoNotBothHoldIt (expected to fail)
    Found by: the mailbox's search with small hosts, at b205cc68 (seed 9207259)

**How it shows.** Readers at two routers were connected at once, with no fault. A keyed message had come through the drop, and again by address. Each was shown another copy, so the message had two names, and a program that merges by name would have it twice. Nothing was lost.

**Cause.** Both runs had bid 46051, and both held it. Paxos needs ballots that differ, and only 15 random bits make them so. So it is one in 32,768 of the bids that two routers make in the same round, and it needs a resend while both hold that ballot. b664abbb draws them in the same way.

| cure, not built | what is wrong with it |
| --- | --- |
| More random bits | A ballot has 39 in all, and the rest must last for a mailbox's life |
| 24 more random bits in the ballot's own record | That orders the two, but their picks still have one ballot, and the loser's may have the higher count |
| Two bids in a row, each drawn anew | One in a billion, for one more round trip before a run's first keyed message. The one to try |
| A receipt that says whether the host had the record before | Exact, and free. It changes the store's protocol, and a repeated request looks like a rival's |
