# Backups that a bootstrap peer signs

2027-01-05

Everything here is simulated, unless it says otherwise.

## The problem

[The last search](restart-budget.md#the-last-search-traced) broke promise 4 in 12 of 20,000 seeds. Eleven needed a wiped router whose bootstrap list was dead: every holder of its backup had died (class A),
or it was behind a NAT that had forgotten it (B and C), or it was too new to have left one (D). And whoever held a backup and stole a destination's key learnt that destination's IP address.

These have one cause. A backup was sealed under a destination's key, and stored under the router's IP address. So it was private to one router, dangerous to copy, and could not be made before there was a destination and the time.

## The options

| design | why not, or what it costs |
| --- | --- |
| A sealed list with every relay | Passes A in a trial. A thief then needs any one relay. Not built |
| Address hints and hole punching | Passes B in a trial, and nothing else. The thief remains. Not built |
| Split the sealed list among holders (Shamir) | The thief needs two holders, and so does the owner, which makes A worse. Not built |
| Store sealed lists at floodfills through tunnels, and download all of them | It would cure A and B, but not when all floodfills die, and the download grows with the network. Not built |
| **The bootstrap peers sign lists of peers, and anyone may return one** | Built |
| The same, with a chain: a peer in a list signs the next | It would outlast the bootstrap list for good. But every relay that was ever named could then sign a list of accomplices. Not built |

Any backup that the seed alone can verify can be verified by the seed's thief, so no variant of the first design removes that flaw. But the wiped router has a second trust anchor:
the *public* keys on its bootstrap list. It would believe those routers if they answered, so it can believe what they signed before they died. Tor's signed directory documents and I2P's signed
reseed bundles work in the same way. A signed list is public, so it can be copied freely, and each class then has a short cure:

| class | cure | seeds | slowest restart |
| --- | --- | --- | --- |
| A | In a small network any relay serves its own lists, and one that has rejoined offers them to the others in them | 30005724, 30014814, 30019358 | 13.8, 19.6, 20.5 s |
| B | A stranded router asks whatever runs at its bootstrap addresses | 30004053, 30005797, 30006705 | 15.3, 16.1, 16.0 s |
| D | A list is fetched at once, and left with three peers in it | 30012031 | 10.1 s |
| C | [None is possible](../../docs/promises.md#the-one-case-that-no-design-passes). The search recognises it from the plan, and counts it | 30000656, 30014133, 30016872, 30016969 | |

Routers with no destination now rejoin too, and so are relays again.

## What it costs

- **A list cannot be renewed once the whole bootstrap list is dead, and is good for two days.** A sealed list could be renewed for ever. So a router whose bootstrap list died last month, or that has none, used to survive
  a wipe and now does not. I chose this, since the other price was a destination's location. `peer_list_age_s` shows the operator when the list needs replacing.
- Anyone can replay a list, where only holders could. So a router collects lists for 3 s and keeps the newest. That adds up to 3 s to such a join, and nothing to [the sum](../../docs/promises.md#4-reachable-within-45-s-of-a-restart), which already allowed 3 s for an offer.
- A fetch of up to 3 kB every 30 s in a small network, and of 1 kB every 10 minutes in a large one.

## What went wrong

The first version failed two existing tests of silence. A stranded router answered any packet, as before, but was now stranded more often. And a mirror answered any request with a cookie.
Now a stranded router answers only an offer or a link id that repeats, and a mirror only someone who knows one of its links or signers.

## The result

I took the plans, among seeds 41000000 to 41029999, that wipe several routers or a newcomer while the bootstrap list is dead. **283 of those 284 pass** (just before `a01ae37f`). The other, 41022065, rejoined in 9 s, and then met overloaded relays.

## Overloaded relays: eased, and not cured

In class E, the servers have died and nearly every path crosses a relay of 1 Mbit/s, with about as much load as it can carry. It occurs in one or two seeds in 20,000. In a trace of 7001679, under half of
3,666 lookup requests were answered, and the long queues were in outbound tunnels. A tunnel with 6 s of queue is closed, and its replacement is filled at once.

I ran the scenarios of 7001679, 41014359 and 41022065 with warm-ups of 50 to 58 s, which changes the routers' random choices and not the faults. Other work landed between the groups, and the spread is wide.

| change | runs | mean of the slowest restart | over 45 s |
| --- | --- | --- | --- |
| none | 12 | 37 s | 4 |
| a first credit of 8 cells and a window of 16, for 40 and 128 | 12 | 33 s | 2 |
| slow start for new tunnels only | 12 | 35 s | 2 |
| *later:* none | 12 | 40 s | 4 |
| a report of 0.7 s pauses the tunnel, which then starts slowly | 12; 15 | 24; 30 s | 0; 1 |
| *later:* slow start after a hop's report, with no pause | 15 | 36 s | 5 |
| that, and for new tunnels too; and from 0.3 s | 15; 15 | 34; 33 s | 3; 2 |
| pause and slow start, also after waits for credit | 15 | 26 s | 4 |
| *later:* **the same, as built in `SlowStart`** | 15 | 26 s | 1 |

I had expected the first window to be the cause, but only the pause moved the mean. The last row has no control of its own, and roles had meanwhile begun to take account of capacity. **Its cost in `overload` and `unsteady` was not measured.**
In the runs that still fail, one end has all of its tunnels through one saturated relay, since every other path refuses its builds. I would next give lookups and publications a tunnel that carries no data, as I2P's exploratory tunnels do.

## A search on the last router

At `37473350`, 2,000 new seeds (500 each from 50,000,000, 50,010,000, 50,020,000 and 50,030,000) showed no violation, and one was counted apart. Of 97 plans that were drawn again for too few relays, and run too, 3 missed promise 4.
A second search, stopped by a time limit, ran 4,294 more (about 700 each from 51,000,000, 51,010,000 and so on to 51,050,000) with no violation; six of its redrawn plans missed. Together that is under a third of the 20,000 that are needed, and too few to show a fault that came once in 20,000.
