# Real lines in the lab

*Begun on 2027-01-05, at `6d16b03`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** The router was fitted to lines with 5 ms of jitter and one kind of NAT, because the lab had no others. With
60 ms of jitter, 15% of messages failed. Before anything could be redesigned, the lab had to show such things, and to show
them on many networks at once, so that nobody would fit the router to one more scenario.

**To compare old and new**, use `0090a18`. There the lab has every key, and the router has the fixes of its wrong answers but no
change made for speed. `bbd4e8a` is closer still to `cc99feb`, but does not charge computing time, and its `bench` ignores the keys.
The lab is compiled against the router, so it cannot drive another version's.

## The model

- **One `Shaper` for `sim` and `bench`.** Each direction of a line is a drop-tail queue, Gilbert's loss, and a delay that keeps order.
- **A stall is a clock that stands still.** The simpler way, to hold only what enters during a stall, lets what is already queued
  slip through, and counts the stall against the buffer. The format forbids both.
- **The downlink belongs to the receiver's thread**, which sees packets in one order whatever the number of threads. A stall can hold a
  packet for any length of time, so a packet beyond the reach of the lists is handed to its socket early, and waits there.
- **Every address is drawn before the run**, those that routers roam to included, so that no thread ever changes the table.
- **In `bench`**, a socket for each mapping of a symmetric NAT would have needed a selector in the harness, and roaming would have needed
  root. So the harnesses at the two ends rewrite endpoints. `cpu` could be imitated by sleeping, but the harness's delayed packets wait
  on the same thread, and would sleep too.

`chaos` at 250 routers for 200 s gave the same history, byte for byte, before and after. `lab floor` gives 2,042 ms at p99 for
`real-lines`, as does an independent implementation in Python.

## Computing time

The first idea was one cost for a packet. But a saturated relay spends 16 µs on a cell, and a quiet router more than ten times as much,
because nearly every packet wakes it. One figure would make either slow boards or hot hosts wrong tenfold. So there is a cost for
waking, paid only by an idle core, beside those of packets and of each cryptographic operation. Real processes, on a virtual AMD EPYC
that was about 80% busy with other work, with the JVM options that ship:

| cost | µs | from |
| --- | --- | --- |
| cipher, for 1,000 bytes; hash | 2.4; 1.8 | `lab busy costs` |
| key pair, X25519, sign, verify, blind, check of a key | 28, 46, 30, 75, 137, 66 | the same |
| ML-KEM key pair, encapsulate, decapsulate | 50, 47, 45 | the same |
| a packet, in or out | 3.4 | `lab busy relay`: 61,270 cells a second is 16.3 µs each. Take off three passes of the cipher (8.3), and divide by its 2.38 packets |
| waking | 185 | `bench scenarios/everyday.json --routers 40 --duration 150`: the `router` threads used 22.0 ms a second and woke 112 times (`/proc/PID/task/*/stat` and `status`). Take off 1.3 ms for the costs above |

**To calibrate again**, run those three commands, and put the figures in `lab/sim/Cost`. The weakest is waking: it includes the harness and
the application socket, and an earlier run on a quieter machine ([12.3 ms a second](../measurements/lab-bench-against-sim.md)) implies about 100 µs. The
whole process used 32.8 ms a second, the rest being the compiler and the collector, which the simulator leaves out. It charges about 12 ms a
second for `real-lines`, since a simulated router is not woken by a harness's timers.

## The calm search

The ranges are in `CalmScenario`. Three choices were ours:

- **No churn**, since a death is a fault, and one death among 100 routers decides the p99 of a short run. Roaming stays in.
- **The load is judged by a fixed model of cost**, 10 kbit for each 950 bytes and two such cells back, on the very conversations that were
  drawn. Had it been measured on the router, a more wasteful router would have been given less to do.
- **Servers span at least ten /16s.** With fewer, the search would test the rule for tiny networks, which `small` does.

Its floor draws hops uniformly, as the usual one does. Where some relays are very slow, a router that weighs them by capacity beats it.

The simulator's profile is flat, and bound by cache misses: no method has a tenth of it. A seed costs about 17 s of one core at up to 200
routers, and `--max-routers` is the only cheap way to run more of them.
