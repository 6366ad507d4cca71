# Against `first-working`: a tie

*Begun on 2027-01-04, at `1781f47`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The question.** Did the work after `e2258d3`, here called `first-working`, make a message's wait shorter when relays die?

**The driver.** `lab busy kills` knows a version only by `testnet up`, the pid files and the application socket, so one driver
measures both. It starts 60 router processes on loopback. Twenty pairs of destinations send 4 messages a second each, ten to a
stream, while 12 of the other routers, two of them floodfills, are killed one after another. A wait runs from when a message was due.

```
git worktree add ../first-working e2258d3
./hollowmere lab busy kills ../first-working/hollowmere --seconds 25
./hollowmere lab busy kills ./hollowmere --seconds 25
```

Real processes, alternately, on 32 virtual cores that ran nothing else. These are all the runs that were made, 2,000 messages each.

| run | version | p50, ms | p90, ms | p99, ms | not confirmed | CPU of the 20 hosts, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `first-working` | 9 | 27 | 3,332 | 0 | 19.5 |
| 2 | `6b5a9d5` | 9 | 76 | 2,760 | 0 | 17.4 |
| 3 | `first-working` | 10 | 111 | 6,023 | 8 | 20.2 |
| 4 | `6b5a9d5` | 9 | 290 | 3,863 | 0 | 18.8 |
| 5 | `first-working` | 10 | 69 | 3,201 | 0 | 18.9 |
| 6 | `6b5a9d5` | 10 | 25 | 3,279 | 0 | 18.1 |

**The result.** The median p99 is 3,279 ms against 3,332, well inside the range of either: a tie. The later version's p90 was worse
in two rounds of three. Its hosts used 7% less CPU, which is about the width of a range. One run of `first-working` left 8 messages
unconfirmed and none of the later version did, but three runs cannot show that this is a difference.

`first-working` already had the design that sets this number: second copies, repair on each link, and hops that report a break.
What came after was mostly for promises, attacks and overload, which this driver does not exercise. Loopback has no distance, so
these waits are only those of repair, and say nothing about the floor.
