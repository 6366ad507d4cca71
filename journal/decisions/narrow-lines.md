# A line that narrows, and relays that step aside

*Begun on 2027-01-04, at `34b6a2b`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

*The gauge and the witnesses have been [replaced](uplink-capacity.md), and so has [the retreat](congestion-control.md).*

Everything here is simulated. [The fault search](../measurements/sim-fault-search.md) had twelve seeds in which a restart took over 45 s because some line was full
while servers stood idle.

## What was wrong

Counting each router's frames showed it at once. In seed 8105 a server that had been cut to 500 kbit/s sent 1,954 resends in four seconds, and 326
new frames. Its pacer believed the operator's 100 Mbit/s, and each of its links kept a least window of ten packets, so acknowledgements and
notices were lost with all the rest. It saw no queue, so it went on accepting tunnels, and it was drawn as often as any server. Owners found out one by
one, in 6 s or more, and their replacements met it again. Home relays on 1 Mbit/s were swamped more politely, and kept their tunnels too. They said
"crowded", and so got senders on idle lines refused.

## What was chosen

The relay knows first, so the relay acts, and no owner has to learn anything.

- **`LineGauge`** judges all links together, and paces to what arrives. In `LineGaugeTest` that is under 400 resends in 10 s, where there were 2,950.
- **`Retreat`**: a swamped relay refuses builds and asks owners to move, but only if its line is at most a third of the median relay's. An earlier try
  had owners move off *every* crowded relay, which doubled the builds in `overload` and confirmed 7% less. There all lines are alike, so nobody retreats.

About 220 seeds that had taken over 18 s were run twice each with other keys. These are the 261 of those runs that every row finished; each adds to the one above.

| | over 20 s | over 30 s | over 45 s |
| --- | --- | --- | --- |
| the gauge, and only a choked relay steps aside | 137 | 44 | 12 |
| a swamped thin one does too; and a first try at fairness in senders' queues | 91 | 30 | 5 |
| only frames sent since the last verdict count; a narrowed floodfill answers only when its line is free | 83 | 22 | 4 |
| the search's other cures, and [the two crowding signals](overload.md) | 55 | 10 | 2 |

## Wrong guesses

- **That any frame can vote.** Small ones slip into a full queue, so a line that carried mostly resends seemed to lose only 35%, and was found out after
  12 s. Frames that were lost before a verdict also led to the next, and drove the rate to its floor.
- **That a majority of links can be believed.** Anyone can open links, so a few strangers could have sent any server into retreat. Neighbours of the router's own
  choosing now have the last word. At first they were heard only when a lost frame had at last arrived, which on such a line takes seconds: of 70 runs of
  the worst seeds 18 failed, against 1 with no witnesses. Hearing of each overtaken try at once made it 2.
- **That replacing a tunnel gets a destination off it.** The new tunnel became a spare, and the failing one stayed in use beside good spares (seed 2651).

## What it cost

Little, except perhaps in `chaos`. These runs are from before the witnesses were added. `overload --routers 400 --duration 450` confirmed 245,400 messages against 245,291, and its worst 10 s of the
surge had 444 a second against 445.

| 1,000 routers, before and after | p99, ms | failed | slowest restart, s |
| --- | --- | --- | --- |
| `everyday --duration 300` | 1,378, 1,376 | 0, 0 | |
| `restart` | 2,630, 2,489 | 0, 0 | 16.7, 14.5 |
| `hostile` | 1,501, 1,542 | 0, 0 | 7.1, 7.2 |
| `chaos` | 4,192, **6,010** | 6, 0 | 8.7, 7.0 |

The difference in `chaos` is all in the half minute after its links degrade. That event alone, with six seeds, gave p99s of 11.7, 17.2, 9.4, 16.6, 16.1 and 18.2 s before, and
15.5, 20.3, 21.3, 18.3, 14.2 and 18.2 after. Turning off the gauge and the retreat, or three other cures one at a time, did not bring the worst of these back. So it may be chance, but
that is not shown.

With every cure, and [the rings](../../docs/threat-model.md) that came meanwhile (`7c89d85`), the four p99s were 1,356, **3,109**, 1,539 and **5,333** ms, with no failure, and the slowest restart took 14.9 s. With the rings and without the last two
changes, `restart` had 2,778 ms and 16.6 s. Each is one run.
