# Second copies, and a route that anonymity forbids

*Begun on 2027-01-04, at `986debe`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**When to send twice.** Simulated, one seed: `./hollowmere sim scenarios/everyday.json --routers 200 --duration 180`, with the two
limits in `Copies` changed. All 24,512 messages were confirmed in each run. The floor's p99 is 1,555 ms.

| copies of messages up to 5 pieces | p99, ms | first contacts | later ones | packets per router a second | wire bytes per byte |
| --- | --- | --- | --- | --- | --- |
| never, only a second try | 1,430 | 1,671 | 1,101 | 59.7 | 34.6 |
| **first contacts** | 1,419 | 1,621 | 1,145 | 65.1 | 39.0 |
| always | 1,405 | 1,615 | 1,064 | 83.4 | 53.5 |

Always breaks the budget of 50. In so calm a run, copying first contacts buys little: 50 ms on their own p99, for 13% more bytes. It is
kept for when a tunnel is dead, where a second try costs a first contact 1.5 s more and a copy nothing (`RoutesTest`); this run had too few
deaths to price that. A surprise: later messages were 44 ms *slower* at p99 after a copied first contact. A guess, untested, is that the
route which won one race is not always the quickest.

**The guard of one try as the gateway of another.** Keeping a gateway out of the tunnel that reaches it is not enough: a second try may
use a gateway that was the first try's guard. So that is forbidden for as long as the message lives. `FaultSearchTest` found the price.
With 20 relays, loss, and a tunnel killed every 25 s, 29 of 150 runs of about 1,400 messages had failures; with 500 relays the first
search had none in 75. Preferring routes that close no others did not measurably help (12 of 75 before it). Some of the failures were bugs: a
stream with no lawful route for its pieces stopped asking for its receipt, and did not look up again when its only lawful lease
bounced. The rest are real, since the peer's leases and our tunnels can both change so that no lawful pair is left. Those messages fail
explicitly. The test now allows a failure only where it can show that, from the parcels sent.
