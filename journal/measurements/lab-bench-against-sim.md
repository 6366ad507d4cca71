# Real processes against the simulator: first figures

*Begun on 2027-01-04, at `4773a9b`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Design.** Ten thousand routers cannot each work out the plan, and a control channel to each would be one more thing to
freeze with it. So the driver keeps the scenario's state in a small file that its routers map and read for each packet.
For cleaning up, a pipe that closes is not enough, because a stopped process does not read it. Routers ask the kernel to
kill them with their parent, and `BenchIT` kills a driver while one of its routers is stopped.

All of this was measured on a machine shared with other heavy work. No run broke a promise or crashed a router.

`./hollowmere sim` and `./hollowmere bench` of `scenarios/everyday.json --routers 100 --duration 240`, the same 16,947
messages, none failed:

| | p50, ms | p99, ms | packets per router a second | wire bytes per byte | `delay_over_random` |
| --- | --- | --- | --- | --- | --- |
| simulated, stand-in cryptography | 664 | 1,293 | 59.2 | 36.9 | 0.869 |
| real, machine 82% busy | 771 | 1,447 | 59.5 | 37.4 | 0.963 |
| real over simulated | 1.16 | 1.12 | 1.01 | 1.01 | 1.11 |

A real router took 12.3 ms of CPU a second, the harness included, and 38 MB of PSS. The driver was 0.2 ms late on average.

**The difference is mostly in the paths.** The first guess was the busy machine, but the simulated tunnels are themselves
10% shorter. The histories show why. In both modes eight relays carry 40 to 50% of the hops built in the first seconds, and
as guards they keep that share. In the simulator all routers start within 2 s, and only 8% of the guards were in the two
far regions, which hold 23% of the relays; with the benchmark's 20 s ramp it was 21%. It looks as if the first relays to be
heard of are the nearest, which is a preference for latency by the back door. That is a guess at the cause, not a proof. Seeds
2 to 4 gave 0.94, 0.855 and 0.951 in the simulator, and real cryptography with a longer warm-up gave 0.865.

**A run that went badly.** 200 routers for 300 s, while the load average passed 200 on 32 cores: p50 1,225 ms, p99
26,817 ms, 28 of 43,550 messages failed, 726 builds were refused, and the driver was up to 2.8 s late. It says nothing about
speed, but shows that the report's `driver` figures give a swamped machine away, and that the promises held on one.

**Faults on real processes**, with the machine 82 to 87% busy on average and at times full, so the waits are pessimistic:

| scenario | routers | p99, ms | failed | slowest restart, s | `peak_attempts_over_need` |
| --- | --- | --- | --- | --- | --- |
| `chaos` | 40 | 3,587 | 0 | 12.8 | 213 |
| `hostile`, 480 s | 40 | 14,149 | 7 | 26 | 1.02 |
| `restart` | 50 | 4,463 | 4 | 15.6 | 5 |
| `hotspot`, 420 s, 60 s of warm-up, 2 floodfills killed | 100 | 4,696 | 4 | | 1.11 |

In `chaos`, 10,920 of 12,185 builds ended as unreachable, nearly all during its two partitions: up to 221 a second.
