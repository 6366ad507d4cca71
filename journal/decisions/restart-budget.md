# Promise 4 by addition

2027-01-05

Everything here is simulated, unless it says otherwise.

## The problem

About 1 fault seed in 800 missed the 45 s, each for its own reason, and each cure moved the seeds. Nothing said how long a step might take: a pause of 20 s sat behind a refusal
of 30, and a lookup could wait 10 s for a budget. Now the timers are in `RestartTimers`, [their sum](../../docs/promises.md#4-reachable-within-45-s-of-a-restart) is 44.8 s, and the search
times each step. **The sum bounds timers only.** What still misses it is queues.

## How changes were judged

Slow restarts are too rare in drawn seeds. So the scenarios of 16 that had been slow were each run with 16 other seeds (`sim --explore FILE --seed N`), of which 222 had a restart to judge. The
table counts runs whose slowest restart took over so long. Other work landed between the groups. Two runs of one design differ by about four in each column, so **no change here
is shown to move the whole tail**. Each that was kept removes one traced mechanism, and has a test that fails without it.

| | 25 s | 30 s | 35 s | 45 s |
| --- | --- | --- | --- | --- |
| after `1610e01` | 37 | 21 | 10 | 4 |
| and no swapping between shedding relays, loop tests without room, first asks always let through | 35 | 20 | 12 | 3 |
| that, and floodfills answer however late | 36 | 24 | 14 | 2 |
| that, and publications ignore jams | 40 | 24 | 14 | 4 |
| after `4f5151a` | 26 | 14 | 8 | 5 |
| and stuck tunnels are left, with capped timeouts | 28 | 12 | 2 | 2 |
| and longer rests for unknown leases, and newest first | 25 | 10 | 3 | 3 |
| `2f82992`, which kept only what had a trace and a test | 31 | 13 | 7 | 4 |
| `a5c6f9f` | 32 | 16 | 11 | 6 |

Not kept, for want of any gain: loop tests without room, capped echo timeouts, first asks past a jam, longer rests for unknown leases, longer lingering, and an earlier fall-back on the router's
own relay list. I had expected the first asks to matter most.

## The traced seeds

Their numbers are those of `15ca741`.

| seeds | mechanism | cure | at `2f82992` |
| --- | --- | --- | --- |
| 901667, 901830, 910467, 911591, 911740, 912230 | The target was wiped, and knew no live key; or its only contacts were | [Peer backups](peer-backups.md) | 8 to 16 s |
| 912553 | The target was ready in 6 s, and its prober never found it. It passed once there were backups, so the prober was probably stranded | The same | 12 s |
| 910467, after that | With 27 dead peers saved and under nine alive, the clock waited 26 s for nine answers | Only listed relays count | 14 s |
| 911983 | Both guards were shedding load. Every 15 s each asked its tunnels to leave, and owners swapped them for others through the same two. Leases and replies died with each swap | A tunnel that was only asked to leave stays until there is a better one | 16 s |
| 5002486, with another seed | Made by that cure: each end kept one tunnel, and one's gateway was the other's middle hop | After four refusals it takes a second | |
| 4010964, with another seed | A far end died in silence, so all three live guards were distrusted for ten minutes, while three dead ones were not | They are forgiven when all others are down | |
| 500912 | Both inbound tunnels went through relays that swallowed cells. That looks like congestion everywhere, in which nothing was replaced, for 20 s | A wait for credit is reported, and a queue of 2 s is always left: 21 s to 3.4 in `StuckTunnelTest` | |
| 3217 | After a surge, 530 admitted streams waited in the sender's scheduler, 120 of them for the target, and were served in order | Newest first once the queue stands. With 40 other seeds, 8 took over 25 s before and 2 after; none failed | 51 s; 15 s later on |
| 1700620, 4011856 | A third of the lines narrow. Publishing took 21 s in one, and delivery 18 s in the other. **Not traced further** | Only the above | 30 and 35 s |

Later 3217 showed a second mechanism: 500 acknowledgements stood in the same scheduler, and their strict priority let hardly any message out for 20 s. Fragments now get eight turns a second. With 32 other
seeds the slowest restart took 55 s before and 42 after, and 1 and 2 took over 25 s, so the tail is not shown to be thinner. Its cost in `crowd` was not measured.

Regression 3217 passes or fails with the prober that it happens to draw, so `StreamAdmissionTest` has its mechanisms. One of the review's cures has no test: a floodfill with an empty table asks
outside it. It added no code, and a floodfill now lists itself before it has the time, so the case no longer seems to arise.

Letting every stream look up every 3 s without budget broke `CongestionTest` (522 lookups against 300). The turn now belongs to the peer.

## The result

**The target of no violation is missed: 10 of 20,000 new seeds fail** (`sim --explore --seed 7000000 --seeds 20000`, at `2f82992`), all on promise 4.

- Nine needed [a wiped router that no backup helps](peer-backups.md#what-is-left): 7001095, 7001147, 7006391, 7011857, 7011988, 7017028, 7017673, 7018747 and 7019438. The old rule excused about 4% of all seeds.
- One, 7001679, took 67 s: eight relays were left, five of them on 1 Mbit/s, and the guards were overloaded.
- 26 seeds were counted apart. Of 1,184 plans that were redrawn for too few relays, 41 missed promise 4. Those that I looked at had four relays.

Among the 11,200 seeds with a restart, the slowest took over 25 s in 18, over 30 s in 15 and over 35 s in 13, the failures included.

| step | share, s | median | p99, in the worst fifth of the seeds | slowest | seeds over the share |
| --- | --- | --- | --- | --- | --- |
| join | 8.5 | 2.6 | 5.8 | 14.2 | 34 |
| build | 9 | 0.8 | 4.1 | 8.9 | 0 |
| publish | 4.3 | 0.3 | 2.9 | 19.3 | 87 |
| look up | 17 | 0.6 | 5.2 | 22.0 | 3 |
| deliver | 6 | 1.2 | 5.1 | 24.7 | 170 |

Near `5968088`, 4 of 5,800 more seeds failed (blocks from 7200000), all of the first kind. One, 7205282, is not marked as such: it is a newcomer, whose *old* disk is an empty one.

`small` at `a5c6f9f` (`--routers N --seed 9000 --seeds 200`) had no violation at 12, 16 or 24 routers, and 2 of 265,188, 12 of 364,691 and 2 of 553,684 messages failed.
Just before `2f82992`, with seeds from 8000, it had none either, and 9 of 262,367, 6 of 356,598 and 0 of 543,355 failed.

**The cost elsewhere**, at 150 routers and one seed each, just before and after the cures of `2f82992`: `outage` has a p99 of 2,726 and 2,707 ms, and `unsteady` 2,859 and 2,896. `overload` confirms
172,889 and 178,753, with 10 and 38 timeouts, and tries 23% more builds. Other work landed between the two.

## What remains

Overloaded guards in a network of six to eight relays. In ten such scenarios, with 30 seeds each, 7 of 257 runs fail. Letting resends after a NACK draw on the retry budget
left 7 failures too, though 17 runs took over 25 s where 26 had, so it is worth another try. Not diversifying tunnels under congestion left 10. I think that the cause is the load: roles leave all first hops to two or three relays, whatever their lines, while servers stand idle as middle hops and far ends.

## The last search, traced

2027-01-05, by an engineer who wrote none of these designs. All simulated.

**12 of 20,000 seeds break promise 4** (`sim --explore --seed 30000000 --seeds 20000`, at `d85d4f3`). I replayed each with temporary prints, and tested each cause by changing one thing.
Those changes were trials, one run to a seed, and none is committed. Eleven scenarios still failed at `381966a9`. [Signed peer lists](signed-peer-lists.md) have since cured classes A, B and D.

| class | seeds | the one change | slowest restart with it | can it be passed without giving up anonymity? |
| --- | --- | --- | --- | --- |
| A. Every holder of the backup died | 30005724, 30014814, 30019358 | Every relay holds one | 10.9, 15.8, 11.3 s | Probably, but not by that change. **Open** |
| B. Behind NAT, and a wiped floodfill runs at a bootstrap address | 30004053, 30005797, 30006705 | Address hints | 11.8, 17.9, 12.3 s | Yes. **Open** |
| C. Behind NAT, and nothing runs at any bootstrap address | 30000656, 30014133, 30016872, 30016969 | The NAT remembers for 120 s, not 30 | 10.3, 7.5, 7.1, 6.2 s | No design passes at all |
| D. Wiped 299 ms after its first start | 30012031 | None | | Not shown to be impossible. **Open** |
| E. Overloaded relays | 30008496 | Narrow lines of 2 Mbit/s, or half the messages | 14.3, 22.6 s | Yes: anonymity is not the obstacle. **Open** |

So only the four of class C may stay as misses. **The search's mark, "no peer backup can help", does not find them**: it is also on B and D, and is wrong about B. It is missing
from A, since `Connectivity.Memory.BACKED_UP` assumes that some holder survives.

### A. Every holder died

*Seen.* These are wiped routers too, outside NAT. Two kills left 4 of 35, 2 of 36 and 2 of 25 routers running, until the wiped ones came back together and made up half of the network.
Each stranded router had 10 to 13 holders, and all had been killed or wiped. No bootstrap key was alive. It waited for `PEERS` to the end, while wiped floodfills at its bootstrap addresses rejoined.

*The mechanism.* A backup is as durable as a fixed sample of relays, and is not copied again when they die. The sample is small because a backup is stored under its owner's IP address.
Giving one to every relay passes, but then a thief of the destination's key learns that address from any one relay, for certain. I would not ship that.

*The cure that I would build, not tried.* Separate the backup from the address. In a small network, a destination stores its sealed list through a tunnel, beside its lease record, and every floodfill keeps
all of them and hands them to new floodfills. A stranded router downloads **all** of them from whatever answers at a bootstrap address, and tries its seed on each: the trivial form of private information retrieval, about 1 kB a destination.
The list authenticates itself, so the server needs no trust, and does not learn which was wanted. It must leave out the guards. This would also cure B. It needs a bound on junk, and a cookie against amplification.

### B. Behind NAT, with somebody at a bootstrap address

*Seen.* The router was down for 35 s, and its NAT had forgotten. Between 2 and 8 of its holders were alive, and no offer reached it. But packets did come in from the wiped floodfills that it was dialling under their old keys.

*The mechanism.* The router lacks only the addresses of its holders, and an address needs no authentication.

*A safe design, tried.* Every 3 s, a stranded router asks each bootstrap address for the addresses of up to 47 relays, and sends each of those one small packet. That is UDP hole punching: the holders'
offers now get in, and the present protocol does the rest. Hints are never used as peers, and only a backup that the router's own seed opens is believed. It took about 25 lines.

By argument, it gives up no anonymity. Whoever has a bootstrap address already sees the router's IP address and can already send to it, a forged backup included. Nothing sent depends on a destination, and there are no more
holders. The real one needs a padded request, a limit on hints followed, and a rule that only a floodfill that lately lost its disk answers, since an answer shows a scanner what it is.
It does not help behind a symmetric NAT, or in a network too large for the hints to include a holder. The cure for A has neither the first limit nor the need for a live holder.

### C. Behind NAT, with nobody at any bootstrap address

*Seen.* Holders were alive, no offer arrived, and every router on the bootstrap list was dead for good. Hints change nothing.

*The argument.* No packet gets in until the router has sent to its source. So the router must name a live address, and all that it has are its destinations' seeds, its bootstrap list and the time. None of those
depends on which relays are alive outside that list. I find the claim in [peer backups](peer-backups.md#what-is-left) right for this class, and for this class only. Every way out that I could find changes the premises:

| way out | why it does not count |
| --- | --- |
| Scan for relays | 1 Mbit/s covers about 100,000 of 4 billion addresses in 45 s. It could pass only by knowing the simulator's addresses |
| Holders forge a dead floodfill's source address | Networks filter that (BCP 38) |
| A rendezvous outside the network: DNS, a reseed server, another DHT | It is a longer bootstrap list, and shows one more party who runs a router. A central one sees them all |
| The application keeps a sealed peer list beside its key | Safe, and worth offering. But the router is then not wholly wiped, and a key restored from an old copy has a stale list |
| A port mapping that outlives the process (PCP), or a NAT that keeps to RFC 4787's two minutes | Safe, and up to the NAT. A longer absence fails again |

The search could count this class apart by the plan alone: wiped, behind NAT, down for longer than the NAT remembers, and nothing running at any bootstrap address.

### D. Wiped before its first backup

*Seen.* A newcomer behind NAT started at 28.703 s. All floodfills died at 29.000 s, and it was wiped at 29.002 s. It had begun no tunnel, had never published, and no relay held a backup of it.

*Inferred.* With round trips of 10 to 20 ms, it had time to leave a backup with the relays named in the first answer, as a small network's routers do later anyway. So I cannot say that every design that passes gives up anonymity.
I would not build that: it only narrows the window, to a few round trips in which the router is in class C. The better cure is for the promise to say that it covers a destination that was once reachable, as "again" implies.

### E. Overloaded relays

*Seen.* All eight floodfills died. Of the 11 relays left, seven had 1 Mbit/s, and three of the four servers were far ends, so nearly every tunnel crossed a narrow line. Others found the new lease 11 s after the restart.
The prober did not. From 68 to 93 s it sent 162 lookup requests, and **123 never reached a floodfill**. The rest took 1 to 6 s to get there. Until 91 s its outbound tunnels all crossed relay 15 or 20, which sent about 870 kbit/s, with
up to 500 frames queued on a link and cells that had waited up to 8.5 s. Four times it gave up such a tunnel, after about 9 s of use, and what was queued in it was lost. The replacements crossed the same two relays.
A new tunnel may send 40 cells at once: several had sent about 40 when their limit had been cut to 8 or 14.

*Inferred.* The queue stands in the relays, where a lookup cannot pass data, and every replacement adds a new burst to it. Credit is granted to each tunnel, and nothing bounds its sum by the relay's line.

*The cure that I would build, not tried.* A relay bounds the credit that it has out by about a second of its uplink, and a tunnel built while it is congested starts with only a few cells. The queue then stays with the
senders, who can put lookups first. Roles that take account of capacity would help too, but a relay could then choose its role by lying.

At `381966a9` this seed takes 16.5 s, and the same scenario with seeds 1 to 16 at most 19.2 s. I know of no change that cured it, and those runs still fail up to 415 of about 1,200 unexcused messages, so I take that for chance.
