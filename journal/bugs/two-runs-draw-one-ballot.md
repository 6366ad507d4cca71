# Two routers that drew the same ballot showed different copies of a keyed message

    Status: fixed
    Test: HostedStorageTest.twoRunsThatDrawTheSameBallotDoNotBothHoldIt; MailSearchTest, whose small bounds now make such ties common
    Found by: the mailbox's search with small hosts, at b205cc68 (seed 9207259)

**How it showed.** Readers at two routers were connected at once, with no fault. A keyed message had come through the drop, and again by address. Each was shown another copy, so the message had two names, and a program that merges by name would have had it twice. Nothing was lost.

**Cause.** Both runs had bid 46051, and both held it. Paxos needs ballots that differ, and only 15 random bits made them so. b664abbb draws them in the same way.

**Cure.** A bid also writes two *claims*, in the same request. Their versions are the ballot, and then 24 random bits of the run: as they are in one, and inverted in the other. A host keeps the highest version, and its receipt says which that is. So whichever run comes second to the host that both quorums share finds one claim above its own, and bids again.
Both hold a ballot only if those bits are equal too, which is once in 2^39.

| cure that lost | why |
| --- | --- |
| More random bits | A ballot has 39 in all, and the rest must last for a mailbox's life |
| 24 more random bits in the ballot's own record | That orders the two, but the higher never learns of the lower. Their picks have one ballot, and the loser's may have the higher count |
| Two bids in a row, each drawn anew | This entry used to say that it gives one in a billion. That was wrong. Two runs both win a first bid whenever the lower arrives first, and their second bids are then in one round, with the same 15 bits. It would have halved the risk, for two more round trips. It was not built |
| A receipt that says whether the host had the record before | It changes the store's protocol, and a repeated request looks like a rival's |

**What it costs.** A bid has two more records of about 300 bytes, and no more round trips. A mailbox keeps those two for good.
