# An unlisted router with an empty disk stays away if its cards and the lowest third have died

    Findings: new
    Status: open
    Test: LowRelaysDieTest.andWithAnEmptyOne (expected to fail); ./hollowmere sim --explore --unlisted --seed 441428 --redrawn 2 --out out/few
    Found by: the author of the change that caused it, by arithmetic and then in the fault search

**This breaks promise 4, and 4498513b did not.** It is the price of [keeping backups from those that hold records](floodfill-links-address-and-record.md), which promise 2 asks for.

Where every relay is a floodfill, only the possible guards may now hold an unlisted router's backup. They are a third of the relays, so they can all be in the half that dies, together with its cards. A router that also loses its disk then knows nobody, and nobody offers it a list.
`status` says that no bootstrap peer answers, and a live card cures it. A router that keeps its disk is not affected, nor is a relay, nor a network with ten plain relays that are no far ends.

| relays | 9 | 12 | 14 | 20 |
| --- | --- | --- | --- | --- |
| share of the halves that do it, with three random cards | 0.2% | 0.3% | 0.1% | 0.004% |
| with cards that are all possible guards | 5% | 3% | 1% | 0.04% |

That is arithmetic. The search met it in 1 of 250 plans with few relays and `--unlisted`, and in none of 300 ordinary seeds. That plan passes if `BackupView.mayBeReplica` is left out.

## Ways to keep both, none of them built

Certainty needs holders in over half of the relays. Records need floodfills in the upper two thirds, since routers disagree about the roles. So some floodfill has both jobs, and something must keep the two apart.

| way | what it costs |
| --- | --- |
| The owner gives no record to its own one to three extra holders | One of those that knows the address sees that it is passed over, and so which of its few depositors has that address. Today it must wait for a restart |
| Extra holders keep the list without a link, and offer it to everyone for some minutes after many floodfills have died. The router keeps its NAT open with packets that they drop unread | An honest holder's records then show no stop. The first deposit still shows a first start, and one that logs packets sees all. It needs a new exchange |
| No records in the lower half, and holders in all of it | A network of nine has four replicas, and lists may differ only by a quarter before readers and owners miss each other |

The second is the one to try.
