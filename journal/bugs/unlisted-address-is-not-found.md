# An unlisted router's address can be called offline while it is online

    Findings: new
    Status: open
    Test: UnlistedOutageTest.anAddressThatIsOnlineIsNeverCalledOffline, which is expected to fail

**How it shows.** `sim scenarios/outage.json --routers 40 --seed 9103 --set network.lines.2.role=unlisted --crypto stand-in` fails 2 of 25,886 messages with `not_found`, a second after a fifth of the routers' lines have narrowed.
Their target was online and published. Both came of one lookup. The sender was told that they were not delivered, which is true, but the reason is false. The same seed failed none before `bb31d4ed`, whose draws differ.

**What was traced.** Six of the eight nearest floodfills denied the record, which is a quorum. The other two had been asked twice, through narrowed relays, and had not answered when their time ran out, at 1.6 s.

**The likely cause.** A quorum of six rests on the owner's storing at three or more of the reader's nearest eight. Since [an unlisted router gives no record to a floodfill that may have its address](floodfill-links-address-and-record.md), it skips more of them.
The reader allows for that only if it too thinks that some are holders of backups. This one thought that none were, so the two disagreed about the roles. Where the owner had stored its record was not read.

**A wrong guess.** The first was that the denials came from floodfills that the reader knew as holders. A rule that waited for the others in that case made the seed pass, but only by moving its draws: that lookup had no such denial. It was not kept.

**Next.** Read the owner's replicas at 190 s. Then make the search judge every `not_found` of a published address, with unlisted owners, before any rule is changed. Until it is settled, an unanswered replica in a small table should perhaps give `timeout`.
