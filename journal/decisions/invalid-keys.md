# Invalid keys, and retry loops that keep a dead choice

*Begun on 2027-01-04, at `d393113`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** An Ed25519 key with a component of order 4 makes signatures that verify, so floodfills listed its card. It has
no X25519 key, so a dial to it returned nothing. That was not counted as a failure: the guard stayed "up", carried no tunnel,
always won the choice of the least loaded guard, and was saved to disk. In a review, four such addresses degraded 12 of 60
newcomers, also after a restart with the attacker gone.

## Where to test a key

Real time on a shared machine, for one call, in three runs of 5,000: a signature takes 70 to 79 µs.

| test | µs | rejects |
| --- | --- | --- |
| libsodium's own, in the conversion to X25519 | 49 to 66 | orders 4 and 8, but order 2 only after version 1.0.20 |
| `(L - 1) * A = -A` (kept) | 113 to 116 | all |

The cheaper test would have cured the attack. But routers with different versions of libsodium would then disagree on whether a
card is valid, and their tables would never converge. So cards and saved contacts get the full test. That makes a card 2.5 times
as costly to read: at most 0.4 ms a second for a router that reads 64 cards every 20 s, and 0.3 s once for a table of 2,400. Dials and builds keep
the cheaper test, since there a component of order 2 does no harm and a refusal now counts as a failure.

## The rest of the class

Every caller of a dial or of a key conversion was read, and everything that is saved. Each row has a test in `DeadChoiceTest` or
`RouterCardTest`, and all of them fail on the code before.

| what a stranger could do | cure |
| --- | --- |
| get a card with such a key listed, drawn and saved | `RouterCard.read` rejects it |
| have left such guards on a disk: 24 of them fill the sample, which changes by one in ten minutes | saved contacts that can never be dialled are dropped at the start |
| leave a guard that cannot be dialled as the best choice | it is marked down, and rests until its next probe |
| as a floodfill, give a destination a list of invalid keys, since lists are not signed. Builds that could not be made were not counted, so a destination with no tunnel never fell back on the router's list | such a build fails like one with a dead hop, and only the hop with that key is shunned |
| as three guards of the four in use, fail every build. They are then the median that failures are measured against, and they carry the least | after six failures in a row, load no longer decides among the guards in use |

Read, and found to count as failures already: calls to floodfills, parcels for a gateway, the next hop of a build, requests through a
tunnel, and a card or lease whose early key has low order. The saved verdict on reachability is tested again after each start.

**Not cured.** A disk whose 24 guards have valid keys but are all gone still exchanges only one in ten minutes. That limit is what
keeps an attacker from walking a router through guards until it picks a hostile one.
