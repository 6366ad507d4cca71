# Running one simulation on many threads

*Begun on 2027-01-04, at `cdda875`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** `everyday` is some four billion packets, and the same seed must give the same history on any number of
threads. One event queue for the whole network would be deterministic, but uses one core.

**The choice.** Windows as long as the quickest packet's journey (15 ms), within which routers cannot affect one another.
Optimistic execution with rollback was not built: it needs a copy of every router's state. Each router draws its own random
numbers and hears packets in an order that depends only on the packets, so the shards, which change with `--threads`, leave
no trace. `SimulationTest` compares the histories byte for byte, also with a round trip of zero.

A window ends when its shards are done, not when every thread has reached a barrier, because the machine is often shared.
Even so, a thread that is descheduled inside a shard holds up the rest: on an oversubscribed machine, use fewer threads.

**What it costs.** All simulated, with stand-in cryptography, on a 32-core machine that others were using; timings moved
by a factor of two with their load.

| run | threads | packets | wall time | thread time per packet |
| --- | --- | --- | --- | --- |
| 40,000 toy routers that only seal and echo, 61 s | 12 | 192 million | 22.9 s | 1.4 µs |
| the same, with transparent huge pages | 12 | 192 million | 21.2 s | 1.3 µs |
| `everyday --routers 1000 --duration 300`, under the profiler | 8 | 29 million | 42 s | 12 µs |
| `everyday --routers 8000`, once formed | 12 | 1.8 million a second | | about 6.5 µs |

So the engine is the smaller part. The profile of the third run is flat: the stand-in cipher takes 13%, and nothing else
more than 5%. The largest is the lookup of a link by its id, which is the first touch of a router's memory in a window.
With one and a half packets for each router in a window, a router is never in the cache, and nothing in `core` seemed worth
complicating for that.

**Memory.** At 8,000 routers the live heap was 3.5 GB. The peak is at the start, when every router downloads the table of
floodfills while the floodfills are still assembling it. With all starting within 2 s, 40,000 routers held 24 GB and
rising after four virtual seconds; at a later commit, 20,000 held 13 GB and took two minutes over their first eight.
Starting 2,000 a second, 20,000 had formed after as long, with 11 GB live, so large plans now do that.

A wrong guess: `-XX:MaxRAMPercentage=75` silently turned off compressed references on a 125 GB machine, and so did 50%
with 16-byte alignment. The launcher now asks for them outright, which also caps the heap at 62 GB.
