# Paying for dials to strangers

*Begun on 2027-01-04, at `d8874b3`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** A dial is repeated fifteen times, because most silence is loss. Whoever could name the address could aim that at a bystander.

**Options.** Fewer repeats would slow or fail honest first contacts. At most three unanswered dials to a subnet, which was the rule for parcels, bounds
the rate but not the gain, and let anyone keep an endpoint from a gateway's subnet. An account for each asker is worth nothing, since askers are
free and each needs a first credit. So each dial may send what its request weighed, and the credit belongs to the *subnet that is dialled*.
[The rules](../../docs/protocol/links.md#dials-for-strangers) replace the limit of three.

**Figures.** Bytes to the bystander for each byte from the attacker, headers included, at one request a second, from the ninth second on
(`AmplificationTest`, whole routers in virtual time):

| by | before | after |
| --- | --- | --- |
| cells of 8-byte parcels | 1.74 | 0.84 |
| of 250-byte parcels | 2.70 | 0.85 |
| of 976-byte parcels | 5.45 | 0.86 |
| builds | 3.53 | 0.63 |
| lookups of the longest record | 8.14 | 0.16 |
| a floodfill's shortest request | 8.62 | 0.56 |
| probes, which nobody had thought of | 13.93 | 0.23 |

The first cell to a subnet still gains six to nine times, once in ten minutes. Under 30% loss, a hundred first dials take exactly as long as they
would with no limit (`PostageTest`). A dial to a subnet that is in debt is a round trip slower, and has fewer tries: one for a floodfill's reply, and two for a build.

Simulated, before and after this change together with [rent](tunnel-rent.md), [the lobby](netdb-junk.md) and [the lower cap on claims](path-bias.md):

| p99, ms | before | after |
| --- | --- | --- |
| `everyday --routers 1000 --duration 300`, seeds 1 to 3 | 1,388, 1,324, 1,437 | 1,428, 1,313, 1,418 |
| `peak --routers 600 --duration 200` | 1,394 | 1,387 |
| `hotspot --routers 1000 --duration 300` | 1,516 | 1,531 |
| `chaos --routers 400 --duration 600`, seeds 1 to 4 | 5,460, 5,053, 5,869, 5,293 | 6,533, 4,922, 4,860, 4,357 |
| failed messages in those four | 16 | 4 |

**The fault search's own seeds are no measure of a change.** Three of `ExplorerTest`'s broke promise 4 soon after these changes. With only the routers' random
numbers drawn anew, seed 1839 failed 12 times in 200 before them and 7 after, 3051 twice and twice, and 2651 10 times in 40 and 7. So the misses are real, but older.
