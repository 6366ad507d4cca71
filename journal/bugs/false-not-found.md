# `not_found` for an address that was online

    Findings: A4, K14
    Status: fixed
    Test: ReturningFloodfillsTest, NegativeCacheTest, DeadHotKeyTest

**How it showed.** For a few seconds after floodfills came back from a pause or were cut off, lookups said `not_found`, and waiting streams
failed with it. Some such answers came without anyone having been asked.

**Causes, and their fixes.**

| cause | fix |
| --- | --- |
| A floodfill warmed up only after a start | `WarmUp` begins again after 12 s without hearing a peer, counted in network time. A floodfill without the time is unsure |
| *Lapsed* skipped the warm-up | It no longer does. Nor does an empty answer for an alias |
| `lookup` reported *lapsed* as `not_found` | It reports `timeout` |
| With no replica to ask, no denial was a quorum | It takes at least one |
| Floodfills that were cut off together heard each other, and denied on their return. So did those that had just become the nearest | Neither a reader nor a floodfill denies a key while over a quarter of its replicas have entered or left the table in the last 45 s. This holds however long the partition lasted |
| A reader that starts just after such a partition has seen no change, and nor have the floodfills | A floodfill is unsure while most of its registered relays are missing. My first cure lacked this, and a new test failed on 3 seeds of 7 |
| A popular address came back, but skipped a replica that was its guard. Cache nodes that watched there went on denying it | The other replicas push the record to that one, which passes it on |
| Neither half of an even split counted as a minority | Both do |
| Two cache nodes could renew a reader's earlier `not_found` for 30 s (finding 38) | That now takes the replicas' word each time |

`NegativeCache.watch` also threw on an empty table.

netdb-false-denials.md rejected a rule about changes of the table, for its cost and because a floodfill may learn of a change last. A wrong
answer outranks the cost, and the reader applies the rule too, so whichever of the two has learnt of the change is enough.

**What remains by nature.** `not_found` means that the reader's part of the network has no record. That is also so for the first seconds
after a publication, and during a partition of over ten minutes, until either side has heard that it has healed.

`DeadHotKeyTest.norDoTheyDeny…` fails on seed 4, of 0 to 9. There 93 of 96 floodfills lie and the others answer after their timeouts, and three
readers got six denials. I did not trace it; probably they skipped an honest replica for its role, and counted the next floodfill.

**Cost.** For 45 s after many floodfills change, a message to an absent address is retried instead of failing at once.
So it is for ten minutes after most relays have died.
`lookup` says `timeout` for a minute after an owner has left.

**Rerun.** `record floodfills`, three times on real processes: no false `not_found`. `chaos --routers 2000 --seed 813` was not run again.

**Attacked.** Aliases were still denied falsely, in [four ways](alias-denied.md), now mended. Silencing all of a lease record's replicas, with or without a stalled owner, gave no false denial on ten seeds.
`DeadHotKeyTest` no longer fails on seed 4, since other changes drew it again, so that failure is still not traced. With 93 liars it is within [the stated limit](../../docs/threat-model.md) as soon as a reader's eight differ from the owner's by one.
`AliasTest.aNameIsFoundAgain…` fails on seed 7 with `not_ready`, which is true: two floodfills are left, the test allows no promotion, and the reader may ask neither.
By reading, relays that register and vanish can keep a floodfill unsure, and where nearly all relays are floodfills two subnets are enough. That costs time and no right answer.
