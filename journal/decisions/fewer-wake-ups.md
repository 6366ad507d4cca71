# Fewer wake-ups, and a shorter repair

2027-01-10. It continues [resting on full cores](resting-on-full-cores.md) and [how many tunnels](how-many-tunnels.md). Figures are simulated with stand-in cryptography, one run each, and for each router and second.

## The problem

A router's CPU follows its wake-ups, and on a cluster its packets too. 40,000 routers filled 71% of their cores while calm. In a real storm of 1,000, the worst ten seconds had a p99 of 2.6 to 4.0 s, where the aim is 3.

A working copy counted each wake-up by its first cause: the timer's class, the frame's type, or the bare packet's length. "C" is `everyday --routers 600 --set floodfill_share=0.3 --set warmup_s=70 --duration 70 --seed 1`, in its last 30 s.

| of C's 40 wake-ups | |
| --- | --- |
| cells and datagrams | 23.0, of which 3.5 are renewals and their replies |
| requests at floodfills, nearly all renewals | 2.3 |
| a probe's timer, whose ack lay unread | 2.6 |
| acks and pings that were not deferrable | 2.6 |
| the timer of a delayed ack | 1.4 |
| credit; closing | 1.2; 1.4 |
| handshakes; calls to floodfills | 1.1; 0.7 |
| other timers, builds, echoes and the application | 4 |

## Why there are 16 keepalives, and not 4.6

Each inbound tunnel has two links between relays, and each costs a keepalive every 2.5 s. That is 0.8 a second for each tunnel that shares no link and is idle.

- The 4.6 were measured with 7.5 inbound tunnels a router. The second pool made that 15, and its tunnels are mostly idle: 12 a second.
- Both ends of every held link add one in 17 s: up to 3 or 4. Among a few hundred relays, tunnels share links, and both figures are lower.
- A retired inbound tunnel stayed for up to 100 s. A new network replaces its first tunnels early, and short runs measure just then: C has 14 keepalives of responders, and 10 with a warm-up that is 20 s longer.

Only the last was mended: such a tunnel is now closed after 45 s. **The 12 stay.** `LivenessTest` asks both that a death is found in 4.8 s, and that a link outlasts stalls of 1.8 s, which leaves no room above 2.5 s.
So they fall only with fewer inbound tunnels, or with a slower repair. These were not built:

| option | saves | why not |
| --- | --- | --- |
| Slow keepalives for a tunnel that has carried nothing for 40 s | about 3 | A dead one is found in 20 s |
| A relay that dials sends one in 50 s | about 1.5 | A hop whose near side has died keeps its reservation twice as long |
| A death is told to the dead relay's neighbours | nearly all | Someone must know who they are |

## Calm: what each change gains

| C, each on top of the last | wake-ups | packets | of them keepalives of responders | p99, ms |
| --- | --- | --- | --- | --- |
| `fe39cb7e` | 40.4 | 72.9 | 14.0 | 1,545 |
| quick acks and unhurried frames, `1e4d5ca0` | 33.9 | 74.3 | 13.8 | 1,529 |
| whole rounds in one cell, `cb37f5bf` | 32.1 | 71.8 | 14.2 | 1,520 |
| retired tunnels close sooner, and spares follow use, `8183f540` | 32.4 | 63.9 | 8.7 | 1,520 |

The last row gains so much only in a young network. The rig's `steady` with `traffic.sam`, 100 routers and 400 s after a warm-up of 240, went from 43.1 wake-ups to 35.1, and its packets stayed at 67.

- **Quick acks.** The first four packets on an idle link are acknowledged at once, and those acks are deferrable. It trades packets for timers. In the rig's `steady` with SAM, from 38.6 wake-ups and 63.9 packets: one packet at once gave 37.5 and 65.4, two 36.2 and 66.9, four 35.3 and 67.5.
  Before that, deferring the acks of short bursts had saved 1.1 by itself.
- **Unhurried frames.** A renewal's last hop, early credit and a tunnel's close travel in deferrable packets: 2.2 wake-ups in `steady`. No cell does, so no hop can count renewals. The endpoint and the floodfill knew them already, and a watcher of that link knew them by their size.
- **Whole rounds.** Every second round renews all eight replicas, and the one between sends nothing. The 8 s tick stays, so a new version, a new replica or a suspected one waits no longer than before. A lost round is repeated within about 3 s, and there are 7.
  Among queues the halves take turns as they did.
- **Floodfills in the endpoint's table.** Eight short renewals take 1,128 bytes, and a cell holds 1,071, so the first trial of whole rounds saved no cell at all. By index they take 808, and two checks of an alias fit too.
  Dropping their tags would also have done, but an endpoint could then make a floodfill verify signatures.

**What failed.**

- A longer slack for the first probe. 100 ms saved 0.45 wake-ups and 200 ms 0.7, and both delay the repair of losses.
- With whole rounds, a new version at the tick between made an alias miss its check, and be stored anew at all eight. It is now checked in every round that goes to all.

**Bytes are not under 20.** `steady` has 23.5 for each byte, where it had 24.1. Of `steady`'s 21,000 a second, 8,000 are the messages' own datagrams on seven links, 3,500 the cells' padding, layers and instructions, and 3,500 links' headers and acks.
Renewals, lookups and the directory are 3,600 together. Reaching 20 takes 3,000 off: [eight sizes of cell](cell-sizes.md), which tell a guard more, and one request for each lookup, which lengthens the tail, would about do it.

## The storm

"L" is `starved/large-run` with 600 routers, 30% floodfills, cores to spare, a warm-up of 90 s, and a tenth dying from 70 to 100 s.

| L, seed 2 | calm: packets; wake-ups | 80 to 110 s | peak over calm | worst 10 s, p99 |
| --- | --- | --- | --- | --- |
| `fe39cb7e` | 65.1; 38.3 | 112.6; 69.0 | 1.73 | 2,537 ms |
| `2283ff8f` | 61.3; 30.6 | **116.3**; 59.3 | **1.90** | 2,464 ms |

The storm's wake-ups fell by a seventh, but its packets rose: quick acks cost some, and there are more tunnels to repair. The calm window, from 40 to 70 s, is before all conversations have begun, and the peak has the first returns. So these ratios are not those of the earlier entry.
A draft with every switch below, and without the quick acks, had 108 packets and 2,111 ms; on seed 1 it had 2,240 against 2,674.

**The peak is not 1.4 times the calm.** By arithmetic on the counts, a third of what the storm adds is the repair itself: a new tunnel's build, echo, loop and close are 44 packets. Another third is resends, copies and lookups, many of them for addresses that have died.
The rest is probes of dead routers, and notices of them.

The slow messages were counted in `starved/one-machine` with 300 routers, cores to spare, a warm-up of 150 s and 15% dying. These are the waits over 2 s, of 7,600, on two seeds. Chance moves each by about ten. The switches are in `e993d6bc`.

| | slow | taken? |
| --- | --- | --- |
| none | 113, 92 | |
| all | 70, 77 | |
| all, but a pool that loses its second outbound tunnel does not replace it | 86, 84 | in another form |
| all, but a gateway does not warn the senders whose datagrams met the stall | 79, 79 | yes, though its gain here is within chance |
| all, but a pool's only sound tunnel is not replaced at once when it stalls | 81, 68 | no |
| all, but a stalled guard gets 1.2 s even if others answer | 69, 63 | no |
| all, but builds do not avoid a suspected guard | 63, 74 | no |

Avoiding a suspected guard also did harm. If three die, every replacement is built through the fourth before their links fail, and no guard is drawn until the next build. `KilledDeskTest` showed it.

Two more were taken, for their packets. A suspected neighbour's probes leave in turns that happen anyway, which took their timers' wake-ups in L from 4.9 to 1.8, together with sparser probes. A replica that cannot be dialled is tried in every second round.
The sparser probes saved about 1.5 packets, and were not taken: a link would outlast a blackout of only 1.6 s.

## Tunnels

**A router of `everyday` now has 29 tunnels, where it had 27, and the aim is 16.** The one outbound tunnel of a quiet published pool was the largest single cause of waits over 3 s in a real storm: a quarter of its slow messages, with a median of 3.4 s.
Finding it dead takes 0.7 s, and a replacement 1.6 to 2 s. With a spare, the receipt is late by the 0.7 s alone.

So spares now follow use, in both pools. An address in a conversation has eight tunnels, and one that has been idle goes back to five. That helps a router whose addresses mostly wait, and not `everyday`, whose addresses all write about once a minute.
[What would have to give](how-many-tunnels.md#to-get-to-16) has not changed.

## As it landed

| p99, ms: 150 routers, 200 s, seeds 31 to 33 | `4498513b`, from [the earlier entry](resting-on-full-cores.md#simulated-as-it-landed) | `2283ff8f` |
| --- | --- | --- |
| `everyday` | 1,439; 1,300; 1,337 | 1,480; 1,300; 1,337 |
| `storm` | 1,596; 1,354; 1,344 | 1,574; 1,346; 1,354 |
| `outage` | 2,418; 4,096; 1,970 | **2,847**; 3,255; 2,025 |
| `real-lines` | 1,985; 1,773; 1,998 | 1,932; 1,809; 2,003 |

**`outage` is 18% worse on one seed**, and 21% better on another. Its p99 sits where its slow messages begin, so they were counted too. With 120 routers, fifteen hot addresses and 25 s from just before the deaths, those over 2.3 s were
56, 119 and 144 at `fe39cb7e`, and 41, 87 and 93 now (seeds 41 to 43). Its packets rose by up to 9%.

**Real**, 1,000 routers with a tenth dying, on the day's main before and after, so with other work on CPU too: the worst ten seconds went from 3,140 to 2,495 ms on one seed, and its slow receipts from 203 to 50.
On the other they went from 3,646 to **4,662**, on a machine whose host withheld CPU; that run was not traced. So the aim of 3 s is met on one seed of two.

**4,000 routers** (`everyday --duration 90 --set warmup_s=90 --seed 1`) have 29.0 wake-ups, 59.4 packets and 11.5 keepalives, with a p99 of 1,492 ms and no failure. `4498513b` had 35.2, 64.6, 16.1 and 1,488 in an earlier run.

930 seeds of the search broke no promise at `7afd1a6b`: 750 from 7420000, and 180 from 7430000. The aim was 3,000. No run with full cores was simulated again, and CPU was not measured on real processes for these changes alone.

## Next

1. Needless resends where only the receiver rests. A first rehearsal on a cluster had floodfills send 10 probes and 6 resends a second. A dial's first timeout is a fixed 200 ms, and a new link knows nothing of its neighbour's rest.
   The simulator cannot show it, since all its routers share one pool of cores. Give it separate machines first.
2. The timers of first probes are 2 to 3 wake-ups, nearly all on quiet routers.
3. In a storm, a new tunnel's loop could wait until the peak is over (4 packets), and a renewal needs no "stalled" (1).
4. A first message that is told "stalled" by both of a peer's leases tries them again for 1.7 s before it looks the peer up.
5. An audit for lost neighbours is of little use in a table that is not small. Without it L had 0.35 fewer dials.
