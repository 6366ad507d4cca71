# What the fault search has found

*Begun on 2027-01-04, at `569b0a4`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

*The rule for counting apart has since been replaced, and the open seeds traced: see [promise 4 by addition](../decisions/restart-budget.md).*

`./hollowmere sim --explore --seeds 10000`, simulated, so the counts do not depend on the machine. A seed takes about two seconds
of one core. **The goal of no failure in 10,000 seeds is missed: 3 fail**, all on promise 4, at `8be0f1e`.

| router | seeds | fail | |
| --- | --- | --- | --- |
| the first that worked | 400 | 24 | 10 were linkage, and [one bug](../decisions/tunnel-one-operator.md); the rest, and all below, restart |
| eight replicas instead of four | 400 | 37 | 35 passed with every line widened to 100 Mbit/s |
| `5180a52` | 1,500 | 36 | 2.4% |
| bug 1, with thrift's allowance taken from habit | 1,800 | 8 | 0.44% |
| and bugs 2 to 4 | 3,500 | 7 | 0.20% |
| and bugs 5 to 7, with fewer turns | 3,800 | 7 | 0.18% |
| and bug 8, with still fewer turns | 4,200 | 6 | 0.14%, from seed 3,801 on |
| and bugs 9 and 10: `48a370b` | 10,000 | 18 | 0.18% |
| and bugs 11 to 19: `16d7579` | 10,000 | 5 | 0.05% |
| `8be0f1e` | 10,000 | 3 | 0.03%; 13 more took over 30 s |

Other changes landed between the rows, and any change moves seeds, so the four rows near 0.2% cannot be told apart. Bugs 5 to 10 were
each seen in a trace, but no gain from them was measured.

Failures are too few to steer by, so for bugs 11 to 19 the measure was the whole tail. At `48a370b`, 5,357 seeds had a restart, and the slowest took over 20 s in 192 and over
30 s in 50; now 17 take over 30 s, failures included. The seeds that had been slow were run again with other keys, which shows a rare failure in a minute or two. **That is also a warning**:
of 273 such runs at `7c89d85`, 2 failed, both with seeds that pass as they are. Another 10,000 seeds, or any change to the router, may well find one or two more.

## The bugs

The restarted destination was nearly always ready within 10 s, and the trouble was mostly the sender's.

| | seeds | what happened | what changed |
| --- | --- | --- | --- |
| 1 | 2110, 3088 | The rush after a fault put the sender in debt, and it refused 20 probes of 23, even with lines a third full. | A stream ended by a restart may be replaced, and a peer refused for 16 s gets a turn (`WaitingList`). |
| 2 | 753, 638 | Lookups ignored a full tunnel until all answers came too late, and asked the same dead floodfills afresh each time. | They stay out of jams, use late records and bounces, and ask the silent last. A router that loses three neighbours refreshes its table. |
| 3 | 2651 | Tunnels that carried a few cells a second were kept, with idle servers all round. | Owners and gateways notice a crawl (`Pace`), and the tunnel is replaced. |
| 4 | 2207 | Each stream found out about a restart by itself, at the back of a queue of 100. | One lookup tells them all, and a standing queue is served from both ends. |
| 5 | 1839 | Tests of tunnels stayed lenient for as long as thrift lasted, so a relay that dropped cells was kept. | They are lenient only within 10 s of a notice. |
| 6 | 3051 | Builds preferred unused relays, which were the hostile ones, and shunned for two minutes those that had only restarted. Two leases had one gateway. | The preference is relaxed after three failures, shunning fades, and far ends are kept apart. |
| 7 | 2047 | The table's last slice was asked of one dead peer a round, for 80 s. | A late router asks all its peers. |
| 8 | 3231 | Made by the cure for 2: streams kept a tunnel jammed, and no lookup left at all. | One a second always may. |
| 9 | 1007 | A first retry waited over 20 s, a round trip borrowed from another stream. | At most 5 s. |
| 10 | 6014 | The only floodfill left was a hop of every tunnel. | Lookups and publications have a tunnel replaced (`HamletTest`). |
| 11 | 1007, 3231 | A relay whose line had narrowed sent little but resends, and kept its tunnels. | [It finds out, and steps aside](../decisions/narrow-lines.md). |
| 12 | 1420, 9485 | Swamped home relays kept their tunnels beside idle servers, and their notices got probes refused. | They step aside too. |
| 13 | 3217 | A sender on a thin line had no room for a new stream until a rush's queue and its retries had gone. | Two new streams a second pass the queue. Serving the newest first, and letting the waiting in slowly, left 8430 failing. |
| 14 | 107 | A destination was never told that its relays were dead: the call had been lost in an earlier change. It kept its lists for a minute. | It is told, and a lane that no message can use builds as if it were empty (`RestartTest`). |
| 15 | 2415 | A starting router went on asking the dead, and a table of dead floodfills was mended only every 20 s. | The silent are left out, and silence hurries the next round (`RestartTest`). |
| 16 | 1291, 2651 | A barred or failing tunnel stayed in use beside good spares. | A spare takes its place at once. |
| 17 | 8525 | A destination that doubted all its homes waited for them to ask for its new version, and dead leases stayed published. | Three a round are sent it whole. |
| 18 | 8105 | All of a peer's leases rested, so nothing went unanswered and nobody looked up its new ones. | A message that is stuck looks up every 5 s. |
| 19 | 7641 | No known floodfill answered, and nobody asked the relays, which knew of one with a new key. | They are asked. |

`ExplorerTest` keeps these seeds, except those of bugs 14, 15 and 19, which have tests of their own in `RestartTest`, and those of 17 and 18, **which have no test**.
Seeds 7641, 8105 and 8525 are so hard that a change could fail them without bringing the bug back.

## What it cost, and what lost

Turns are paid for in a real overload, where refused conversations keep asking too. `overload --routers 300 --duration 480`, with
about 222 messages confirmed a second before the surge; the worst rate is that of every other 10 s.

| turns | moves off a crawl | confirmed | timed out | worst rate |
| --- | --- | --- | --- | --- |
| none | no | 154,692 | 5,099 | 191 |
| none | yes | 152,718 | 6,721 | 184 |
| after 10 s, four saved | yes | 141,874 | 32,492 | 142 |
| **after 16 s, three saved** | yes | 149,937 | 16,292 | 205 |
| the same, with bugs 8 and 9 mended | yes | 146,265 | 19,785 | 192 |

The first design, a turn every 10 s however long the conversation, made 115,068 messages time out instead of 3,976 (660 s, an earlier
router). Moving off every relay that says that it is crowded doubled the builds, from 7,004 to 14,488, and confirmed 7% less; it was
taken out again. At 1,000 routers `everyday` and `storm` have p99s of 1,419 and 1,424 ms, no failure, and 85.1 and 97.3
packets per router a second.

## What remained at `8be0f1e`

| seeds | why | reached after |
| --- | --- | --- |
| 7616, 9653 | Every floodfill in the network was wiped, or dead. | never |
| 8137 | The disk was wiped, and so had been, or had died, all six floodfills on the bootstrap list. | never |
| 5964 | A tenfold surge left the sender with 450 streams, as a third of the routers restarted. | 53 s |
| 8366 | 42% of the routers died one by one just after the restart, and took the destination's tunnels as it built them. | 49 s |

The last two are real misses, and their causes are only what a first look at the traces showed. They are from `16d7579`. At `8be0f1e` they pass, but nothing was done for them: changes move such seeds.
The first three are outside what [the promise assumes](../../docs/promises.md), though the checker does not excuse them. The lab's list is what the scenario format says: floodfills that
were up at the first start. A wiped router then knows no key that any live router has, and four ways back were thought through and not built:

- *Trust whatever answers at an old address*, or *whoever still dials ours*. Anyone on the path could then give the router a network of their own.
- *Have a neighbour show a voucher* signed by a floodfill on the list. Anyone can get one by being a relay, so it is the same with more steps.
- *Write live peers into the bootstrap list.* It would pass, but only because the scenario spares that file when it wipes the disk.

An operator can do better than the lab, since any router's card will do: put relays on the list too. The same explains `everyday` at
30 routers with `floodfill_share=0.3` and 30% wiped at 10, 20, 30 and 40 s: all nine floodfills lose their identities, and the ten
routers that never became sure of the time had nobody to ask.

## From twelve routers up

Since `f197665` the search draws 12 to 40 routers, and in a third of the seeds kills half of them or all the floodfills. That renumbered the seeds, so
those that once failed are kept as files in `scenarios/regressions/`. [Two rules](../../docs/lab.md#the-fault-search) bound it. About 4% of the seeds are
counted apart, since a router is wiped while its whole bootstrap list is dead. A second reader ran the 15 plans in 5,000 that the other rule redraws
for leaving five relays though half of all routers are up: two missed the promise. All runs here are simulated, with `sim --explore --seed FIRST`.

| commit | first seed | seeds | broke a promise |
| --- | --- | --- | --- |
| `f197665` | 1000000 | 1,145 | 4, and 14 more through faults of the lab's own |
| `55e2d00` | 1100000 | 632 | 1 |
| `f694cea` | 1200000 | 1,382 | 0 |
| `631d58d` | 1300000 | 1,460 | 1 |
| `b335730` | 1400000 | 886 | 0 |
| `0aebd70` | 1500000 | 525 | 0 |
| `7b7e0d4`, before its rebase | 1700000 | 897 | 2 |
| `b6e7d43` | twelve runs of 500, from 3007000 in steps of 1,000 | 6,000 | 9 |
| `8f06707` | 4000000 and 4007000 | 4,000 and 5,000 | 10 |

The last ten all miss promise 4, and are not traced: 4000187, 4000481, 4000947, 4008479, 4008709, 4010964, 4011038 and 4011856 took 45 to 71 s, and 4002001 and 4007502
were never reached. Of the nine before, four were never reached. In two (3009327, 3018034) the only known key seems to belong to a process that was killed at the very
instant of the restart. In two (3008018, 3009428) routers that had earlier lost every live key still counted as up. All four are counted as failures.

The router was being rewritten meanwhile, so these do not add up to a claim about any one commit.

| seed | mechanism | cure |
| --- | --- | --- |
| 1000244 | Guards came back with new keys. Their old entries, one to a subnet, kept them out of the sample, and no other relay had the role | A guard that is down and unlisted does not bar its subnet (`55e2d00`) |
| 1000259 | All floodfills died. Nobody can dial a router behind NAT to tell it of the promoted ones, and with an empty table it believed in no relay to ask | It asks the relays that it last heard of, in every round (`55e2d00`) |
| 1000234, and probably 1100206 | A gateway discarded its overfull queue | It withdraws the lease, and passes on what it holds |
| 1300087 | A congested sender made five asks for one lookup in 27 s, since its streams had spent the retry budget on the stale leases | Lookups have a budget of their own. The seed was not seen to pass: it took 54 s before that change |
| 1420, 3217 | After a surge, a sender refused a 64-byte probe for 40 s because of its backlog to *other* peers | That rule now needs a backlog to this peer (`7b7e0d4`) |
| 3217 with seed 26974 | **Promise 1**: `not_delivered`, but it arrived. A stream was opened again to a new incarnation, a late bounce made its old sender declare a piece lost, and the new one delivered that piece while the message counted as unsent | The old sender is stopped (`0eab22c`) |
| 638 | 46.7 s. Streams had spent their retries on stale leases, which counted as congestion, so lookups made about one ask a second for 30 s | Only a reported queue slows lookups. With its own seed and five others: 46, 9, 9, 15, 16, 21 s before, and 13, 10, 9, 13, 14, 25 s after. `overload` at 200 routers was unchanged |
| 1700620 | Up to 57 s, with four relays that drop cells, a third of the lines narrowed and half of the routers wiped | Open, and not traced |
| 1700669 | 48 to 51 s. By the plan, the only live keys that the wiped routers knew were beyond a partition for 36 s | Open. The rule for counting apart takes those routers for live |
| 1000454 | 45.9 s, after four rounds of kills | Not traced |

**The lab's own faults.** An event for the hot destinations' floodfills could pick a promoted one, which the plan had chosen as a prober or had not
prepared for betrayal. It now picks among the planned floodfills only.

**Overload is not cured.** The three hardest regressions, each with its own seed and three others (adding 7,919), took so many seconds just before and
after the change of `7b7e0d4`:

| scenario | before | after |
| --- | --- | --- |
| 1420 | **62**, **51**, **53**, 28 | 42, **53**, 42, 33 |
| 3217 | 14, 32, 36, 12 | 8, 23, 12, 16 |
| 500912 | 16, 14, **47**, 23 | 16, 14, **47**, 23 |

`overload` at 150 routers was unchanged by it. In 1420 a second cause was traced: a sender's usual rate of new streams is frozen when congestion begins, there
at 0.11 a second, and is given to whoever asks first. It refused 25 probes in a row, for much of the time with no queue reported and 1 kB outstanding.
Letting in a peer that had been refused for 12 s was tried. Over six seeds 1420 went from 42, 53, 42, 33, 55, 42 s to 32, 33, 41, 27, 61, 48 s, and timeouts in
`overload` at 300 routers from 317 to 407. As many seeds failed as before, so it was not kept.
