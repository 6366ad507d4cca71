# Copies, repair, renewals and liveness: what each costs and buys

*Begun on 2027-01-04, at `a58ae53`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

Every rival design was built into one commit, `e039d4e`, behind `-Dhollowmere.trial=NAME`, and taken out in the next. To repeat a row:

```
git checkout e039d4e
JAVA_TOOL_OPTIONS=-Dhollowmere.trial=no-copies ./hollowmere sim scenarios/everyday.json --routers 1000 --duration 360 --seed 21 --out out/x
```

That commit still had four replicas, so its costs are about 12 packets a second below today's. Simulated rows are 1,000 routers on seeds
21, 22 and 23. CPU is from `bench` with 150 real routers for 150 s, three seeds, each on a different 8-core machine. Those machines differ
by up to a factor of two, so only large differences in CPU mean anything. No run here broke a promise.

| design | p99, ms | with 2% loss | packets a second | wire bytes a byte | real CPU, ms a second |
| --- | --- | --- | --- | --- | --- |
| **as shipped** | 1,426, 1,418, 1,376 | 1,500, 1,486, 1,455 | 72 | 38.5 | 15.2, 10.5, 11.1 |
| `no-copies` | 1,441, 1,445, 1,386 | 1,544, 1,533, 1,476 | 67 | 34.7 | 11.8, 14.8, 13.3 |
| `always-copy` | 1,413, 1,400, 1,365 | 1,480, 1,467, 1,438 | 93 | 53.2 | 16.3, 16.9, 11.8 |
| `no-link-repair` | 2,287, 2,296, 2,234 | 3,783, 3,798, 3,686 | 77 | 41.4 | 11.2, 12.0, 19.2 |
| `hash-chain` | 1,423, 1,456, 1,379 | 1,505, 1,517, 1,463 | 72 | 38.5 | 13.5, 14.1, 14.7 |

![p99 against bytes](../plots/p99-bytes.svg) ![p99 against CPU](../plots/p99-cpu.svg)

**Repair on each link** is the one large effect, and it is cheaper too: a cell lost on its sixth link has wasted five, and then causes
a second try and a lookup. (In the trial a lost cell's header is still resent, to keep the credit straight.)

**Second copies matter far less than expected.** The starting model had them taking the p99 from 1,640 to 1,353 ms. But that model used
random tunnels, and using the quicker of two each way already takes most of what a race would. Copying everything buys 14 ms and breaks
the byte budget. Copying first contacts buys 17 ms, 37 with more loss, and 140 at the p99.9 with more loss, for 11% more bytes. It stays,
narrowly, because the budget has room and a first contact is the wait that a person sees. `no-copies` is "a second copy after a delay",
since every design resends on another route when an answer is late. More is in [copies and routes](../decisions/stream-copies-and-routes.md).

**Hash chains against signatures.** A chain saves a floodfill one signature check for each renewal, about 2 ms of CPU a second on 6% of
the routers, which cannot be seen above. It saves 32 bytes, in a cell that is padded anyway. It adds a second mechanism to the argument
for promise 3, and ties proofs to fixed slots. Signatures stay.

## Noticing a dead tunnel

`storm`, the same seeds:

| design | worst minute's p99, ms | repair p99, s | dead lease p99, s | packets a second | bytes a byte | real CPU (`everyday`) |
| --- | --- | --- | --- | --- | --- | --- |
| **a keepalive every 2 s on idle links, and a report from the hop before the break** | 3,380, 3,276, 3,830 | 7.4–8.0 | 8.8–9.1 | 85 | 39.9 | 15.2, 10.5, 11.1 |
| `no-keepalives`: only traffic and renewals show it | 6,133, 4,854, 5,764 | 22.5 | 25.5–26.0 | 75 | 39.5 | 9.7, 13.4, 11.6 |
| `no-keepalives,loops`: a loop through each tunnel every 3 s | 4,275, 4,381, 5,024 | 13.7–14.2 | 17.5–20.6 | 119 | 63.1 | 20.9, 18.2, 19.9 |

![worst minute against bytes](../plots/dead-tunnels.svg)

A keepalive is 60 bytes, needs no answer, and serves every tunnel on its link. A loop is seven full cells, and still says only that one
of two tunnels is broken.
