# A history that is small enough to keep, carry and check

*Begun on 2027-01-04, at `4773a9b`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** A full `everyday` has 41 million messages with four events each, and must be checked in minutes. A run on
many machines must also be collected through a narrow channel. Yet the history has to be JSON lines that anyone can read,
and the same for a seed however many threads wrote it.

**Decision.** Three forms of the same rows of numbers, all driven by one schema (`Kind`).

| form | for | how |
| --- | --- | --- |
| spool | writing during a run | Varints in checksummed frames, one file to a writer. A killed writer loses its last frame. |
| JSON lines | keeping and checking | Split by ranges of conversation, destination or router, sorted on every field, and gzipped. |
| pack | carrying from a machine | Columns, each less its best predictor, in deflated byte planes. Times count from the plan's schedule, which is not sent at all. |

Sorting afterwards is what makes the history independent of threads, so the simulator's shards never have to agree on an
order. The checker reads the JSON lines back rather than the rows that it could have had in memory: that costs a parse,
and means that what was judged is exactly what is on disk.

Two things are reduced before they are written. Packets, cells and lookup requests are counted per router and 10 s. And a
parcel gets a line only if it is addressed to a hop of its own tunnel; the rest are counted. Writing every distinct pair of
tunnel and recipient was the first plan, and was dropped unbuilt: it needs a set for each tunnel, and adds nothing to the test.

**Measured**, on a shared machine with a load average over 100.

A made-up history of the full plan (40,000 routers, 41.1 million messages, 4.2 million lookups, 1.9 million builds; no
router ran), in a JVM limited to 6 processors and 10 GB:

| step | time | on disk |
| --- | --- | --- |
| making and spooling | 7 s | 2.2 GB |
| sorting, writing JSON lines, reading them, checking and reporting | 108 s | 2.0 GB |

Packs of real runs (`bench scenarios/everyday.json`; `lab.packed_bytes` in the report), everything included:

| run | messages | bytes per message |
| --- | --- | --- |
| 100 routers, 240 s | 16,947 | 8.2 |
| 200 routers, 300 s, on a swamped machine | 43,550 | 10.4 |

Of the 10.4, the messages' own events took 4.7, tunnels and leases 2.9, counters 1.3 and lookups 1.1. The aim was to fit
9 million messages in 64 MiB, or 7.4 bytes each, and these miss it. Such a run should be collected in two halves; each
machine's pack stands alone. Packs of a run that large have not been measured.
