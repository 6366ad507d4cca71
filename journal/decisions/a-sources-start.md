# Where a source's start goes

**The problem.** With the full table, [a start on a phone's line took 4.2 s](gossip-by-ids.md). The targets are 3 s at the median, and 0.7 MB. **It now takes 3.6 s and 0.68 MB, so the time is still missed.** All figures are simulated.

## How it was measured

`scenarios/cost/devices.json` spends nearly all its CPU on the floodfills' own gossip. So most runs replaced that by a shared log, from which each floodfill took each change after a random delay of about 31 s. Clients, servers, links and lines were the real ones.
This *shortcut* was a throwaway patch, and is not in the tree. On the old code it gave 4.19 s and 680 kB, where the whole simulator had given 4.2 s and 664 kB.

| median time, s | before, 211 starts | after, 207 | at best, by arithmetic |
| --- | --- | --- | --- |
| the table is voted on | 1.84 | 1.46 | 1.0: a handshake and a call of 0.25 s each, and 0.46 MB at 8 Mbit/s |
| the witnesses agree | 2.52 | 2.10 | 1.5: a call through a proxy, which must dial |
| the first build starts | 2.90 | 2.34 | 1.5 |
| it is answered | 3.57 | 3.11 | 2.3: a handshake, and six links |
| an echo has come, each way | 4.19 | 3.65 | 2.75 |

The last column has no loss and no queue. So 3 s would take the removal of a step, and each is there for safety.

## What each change gains

Half of the starts of one run had each of the first three, drawn at random.

| change | gain | |
| --- | --- | --- |
| The first builds do not wait for their timer | 0.13 s | Only with a large table. In a small network the last lists are worth the wait |
| The witnesses are asked before the lists | 0.08 s | |
| A proxy opens its window for the table | 0.44 s | As one burst it cost about 70 kB of resends, probably since the path reorders. Paced, it costs none, and about 0.1 s of the gain. On lines of 0.25 to 1.5 Mbit/s the burst made no clear difference |
| No further voters while parts arrive | 21 kB | Part of [the cure for slow lines](../bugs/slow-line-never-gets-the-table.md) |
| Lists are kept while few of their relays are plain | not measured apart | A quarter of the starts had waited 2.5 s for a wider sample, since this scenario has few plain relays |
| **Lost:** the first tunnels serve before their echoes | 0.5 s | It showed a tunnel's hops that a source had just started. It is in "Let a source join a large network on a slow line, and sooner on a phone's", and was taken out again |
| **Lost:** 8 groups of lists in place of 24 | 0.6 s worse | The sample was seldom wide |

The guess that a witness's fetch mattered was wrong: one start in ten has one.

**The shortcut may flatter the new code.** With the echo left out it gave 3.07 s. The whole simulator gave 3.34 s and 673 kB for 71 starts, on nearly the same code, in a run that was stopped early. That was not repeated with the echo, and would be about 3.8 s.

Not tried: asking for each group of lists as soon as its slice is decided, and dialling the guards while the witnesses answer. By arithmetic they would save 0.45 s together.

**Where the code is.** What this entry describes was speed work. It is in commit 3fd9f7bd, and was [left out of the tree](../decisions/sorting-a-refused-change.md).
