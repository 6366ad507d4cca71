# What an ordinary router spends, and where a third of its bytes went

*2027-01-08.*

**The problem.** Between `557cbaf4` and `179b17f6`, 100 real routers with SAM clients came to use 47% more CPU for each message and 36% more bytes. The simulator showed 4%.
The targets, beside Tor in the same run: 1.5 times its CPU, 0.8 times its bytes, no more memory than `179b17f6`, and a p99 under 1.56 s.

**The result.** The bytes are won back, and miss their target by under 1%. **CPU and memory miss theirs**, and the p99 meets its own only in some runs. [The figures](#on-real-processes) are below.

## Where the 36% went

It was found by reading what only a SAM session does. It publishes an [alias](apps-aliases.md), and [the cure for a false "not found"](../bugs/alias-denied.md) stored that every 10 s and not every 60:
at eight floodfills, under eight new keys, with eight replies. That cost twice as much as the lease set's own renewals. The simulator's destinations published no alias, so it saw none of it.

| 36 real routers, 70 s, one run each | bytes for each byte | packets a router a second | CPU for each message, ms |
| --- | --- | --- | --- |
| the parent of `802575a9` | 31.2 | 65.6 | 25.0 |
| `802575a9` | 43.4 | 95.3 | 32.3 |

The simulator also missed that a byte stream shows no receipts. So its receiver writes back, and that answer had a receipt of its own. `traffic.sam` now models both: it takes the bytes from 25.7 to 38.5, where real processes have 36.

Four earlier tries at that table measured nothing, since routers of that age refuse all builds when they start short of CPU.

## What each change gains

Simulated, one run each, each row on top of the last: 100 routers, none behind NAT, with `everyday`'s traffic, `traffic.sam`, and 130 s after a warm-up of 60. The p99 moves by 50 ms with the luck of the paths.

| | bytes for each byte | packets a second | wake-ups a second | p99, ms |
| --- | --- | --- | --- | --- |
| before | 38.4 | 93.8 | 65 | 1,418 |
| an alias is checked in the renewals' cell | 27.6 | 61.7 | 45 | 1,343 |
| short renewals | 26.2 | 61.0 | 44 | 1,331 |
| timers with slack | 26.4 | 61.5 | 39 | 1,373 |
| the next request acknowledges a short reply | 25.0 | 55.8 | 36 | 1,379 |

**Aliases.** A reader is told "not found" only if none of the replicas that it asks has the entry. So it is enough to know that two still have it, and to store it everywhere once either NACKs.
A NACK is free until it happens, and the check needs no timer, cell or reply of its own. Holders that the renewals' tunnel may not reach are checked last, since they would need a cell in another.
- Rejected: a longer warm-up for aliases. A name that does not exist would time out for minutes after each restart.
- Rejected: the lease set's replicas passing the alias on. It saves only the tunnel's three hops, which the shared cell saves too.
- The price: if five replicas restart unseen, and the two that were just checked then fall silent or lie, the name can be denied until the next check, 16 s later.

**Short renewals.** A renewal was 172 bytes, and is 88. Four of them and a lease fit a cell of the middle size with three bytes to spare, with IPv4; the name carries the time for that reason.
The floodfill's table of handles replaces its cache of ephemeral keys. That cache pushed out its oldest entry, which cost only a key agreement. A lost handle would cost a renewal, so this table refuses new ones instead.
On paper, one renewal that the endpoint copies to four replicas would save a SAM router 2% more. It needs a key that the replicas share, with which one could answer for another.

**Timers.** A count in a working copy gave these causes of 44 wake-ups a second:

| | frames | a timer that an unread ack cancelled | acks that may not wait | delayed acks | keepalives and probes | the rest |
| --- | --- | --- | --- | --- | --- | --- |
| before | 27.6 | 7.6 | 2.5 | 2.4 | 2.2 | 2.1 |
| with slack | 27.9 | 3.3 | 2.5 | 2.5 | 0.9 | 2.1 |

A timer may now name a span, and fires in any turn within it. A first probe has 30 ms, and a keepalive the 100 ms *before* its time. Later probes have none, so a dead neighbour is suspected 30 ms later at worst, and no later on a busy router.
[An earlier trial](quiet-links-and-quick-acks.md) let every link timer be late, and was dropped.
Tried and not kept: acks at once after a gap of 10 ms and not 100, and deferrable acks of up to 16 packets. Together they saved two of the cheapest wake-ups, but the second can leave a sender with a small window waiting.

**Replies.** A reply that is the only carrier of a receipt needs no timer of its own: if it is lost, the peer asks again (Birrell and Nelson, 1984). So its own receipt waits for the next request, or 8 s.
It is for byte streams alone, since other applications are shown their receipts. Three things would hide a loss, and each ends the wait: a later ACK, a copy of the ACK on a second route, and a patient answer to a patient reply.
A first contact is answered on two routes, so its reply still has a receipt of its own: about 1% of the bytes. A first version went on to probe after each late receipt; only a test that counted datagrams showed it.

**Not built.**

| option | would save | why not |
| --- | --- | --- |
| Marking renewals' cells as deferrable | about 8 wake-ups | Every hop would learn which cells they are, and a guard could signal to the endpoint by the mark |
| The same for the last link alone, and for credit | about 3 | A deferrable packet is read with an old clock, and so may have no frames |
| Fewer link acks | | Most cells travel alone, and a lone packet that is to be repaired quickly needs a second |
| Fewer keepalives | up to 7 packets | They are how a dead inbound tunnel is noticed, and cost few wake-ups now |

## Recovery

Simulated, without and then with the timers' slack and short renewals. No message failed. These are shortened runs: `storm` with 250 routers for 170 s, on seeds 4710 to 4712, and `restart` with 150 for 400 s, once.

| | without | with |
| --- | --- | --- |
| `storm`: p99, ms | 2,181, 2,080, 1,821 | 2,032, 2,387, 1,810 |
| its worst minute | 3,130, 2,592, 2,094 | 2,399, 3,086, 2,008 |
| a tunnel's repair, p99, s | 7.3, 6.5, 6.5 | 6.8, 6.8, 6.8 |
| a dead lease, p99, s | 8.2, 8.3, 8.6 | 8.5, 8.4, 8.2 |
| `restart`: the median and the slowest, s | 4.65, 8.75 | 4.67, 10.7 |
| its p99, ms | 3,514 | 3,279 |

The storms differ less than their seeds do. One run cannot say whether the slowest restart is luck.

## The cost of a wake-up

`perf` on 14 of 40 real routers with SAM clients, whole processes, on a full machine: 13.7 ms a second, and 286 µs a wake-up.

| the router's thread: compiled Java | kernel | interpreter | libsodium | libc and the JVM | the compiler's thread | all other threads, the collector too |
| --- | --- | --- | --- | --- | --- | --- |
| 52% | 23% | 6% | 6% | 6% | 6% | 1% |

SAM has no threads, and its code is under 1%. The link layer is 11%, the JDK's selector 4%, and direct buffers 4%. No compiled method has over 1.5%, and a getter of three instructions costs 1 µs: the time goes to cache and TLB misses after each sleep.
So only touching less helps. Asking the carrier whether it is a bridge was 1.4%, and is now done once. Nothing else was that cheap to remove.

| JVM option | gain | why it does not ship |
| --- | --- | --- |
| `+UseTransparentHugePages` | 6 and 11% of the CPU, in two runs of 100 routers | 5.4 MB more |
| `CompileThresholdScaling=0.1` | about 5%, in one run with a third of 45 routers | 3.7 MB more |
| C2 at low thresholds | none: it compiled for 51 ms a second, and spoiled the run | |

**Memory.** The start-up cache had come to hold a bridge's classes, and with them their strings and mirrors in every router's heap. They now have a cache of their own: an idle router's private memory fell from 37.3 to 36.3 MB.
Code that runs only at the start is no longer compiled: 0.5 MB of code less, and 5 MB less of the compiler's scratch memory just after the start. Neither was measured alone under load.

## On real processes

100 routers with SAM clients, for 130 s after a warm-up of 200. The systems ran side by side, with eight cores each, twice. None of our messages failed.
A third run is left out: its host was starved, Tor's network never formed, and a third to a half of our messages failed, at both commits.

| | CPU for each message, ms | bytes for each byte | packets a second | memory (PSS), MB | p99, s |
| --- | --- | --- | --- | --- | --- |
| `179b17f6` | 28.3, 26.7 | 36.2, 35.9 | 102, 101 | 40.2, 40.0 | 1.76, 1.64 |
| with these changes, and the day's others | 18.9, 17.0 | 24.2, 23.8 | 64, 62 | 42.9, 43.1 | 1.64, 1.51 |
| Tor 0.4.9.11 | 8.0, 7.6 | 30.0, 29.7 | | 68.7 | 13.5, 11.5 |

So the CPU is 2.35 and 2.23 times Tor's, and the bytes 0.807 and 0.801 times.

**The roofline.** A router wakes 25 times a second for frames, of which messages and their receipts are half. At the 55 µs of a C program that is 1.4 ms a second, and signatures and key agreements add perhaps 0.5: 3 ms for each message.
Tor takes 8, and sends 52 packets a second where we send 62. So what is left is not the count but the price of a wake-up in C1's scattered code. With no wake-up but for frames we would still take at least 12 ms, by estimate.
The next step is code compiled ahead of time with profiles, and laid out by them.

Of the 3 MB of memory, 1.2 are the indexes of the jars that have been added since, which the class loader opens at its first miss. The rest was not traced.

## Huge pages for the code alone

`UseTransparentHugePages` costs 5 MB because it rounds every region up. `MADV_COLLAPSE` on what is already mapped does not. Three groups of ten real routers were measured for 25 s before and after it was applied from outside, once:

| | the router's thread, µs a wake-up | PSS |
| --- | --- | --- |
| nothing | 306, then 304 | |
| **compiled code** | 304, then 279 | 0.8 MB more |
| code and the heap | 321, then 297 | 0.9 MB more |

So the code alone gains 7%, and `HugeCodePages` does that. Two more options were tried in two runs: inlining more (`C1MaxInlineSize=50`, `C1InlineStackLimit=15`), and `CompileThresholdScaling=0.2`. Neither gained beyond the noise, and each took 2 MB.

**The target is still missed.** [Having the optimising compiler at hand](compiler-on-demand.md#a-quiet-router) costs about 5%, so by arithmetic the CPU is now about 2.25 times Tor's. A run of 100 routers of each on four cores overloaded them, and measured nothing. A single cell's cost was not measured again, and nothing here should change it much.

What is left, of the router's thread in twelve such routers, by async-profiler:

| handling packets | timers and the end of a turn | waiting in `epoll` | sending | deferred acks | the selector | the second socket's `recvmmsg` |
| --- | --- | --- | --- | --- | --- | --- |
| 26% | 21% | 13% | 13% | 9% | about 5% | 4% |

Removing the last two entirely would give about twice Tor's. libsodium's own code is 4%, and no Java method has over 1.5%. Reaching 1.5 needs a third off all of it.

**Where the code is.** What this entry gained after bac96f4a describes commit 3fd9f7bd, whose speed work was [left out of the tree](../decisions/sorting-a-refused-change.md).
