# A restart with the full table

2027-01-10. It continues [a cheaper start](a-cheaper-start.md), which had a table of a few floodfills.

## The problem

In [the rehearsals](../measurements/large-table-rehearsal.md), machines that restarted 160 routers stayed full for minutes, and two restarts in three missed their 45 s. The aim was 1 CPU-second for a restart.

**The aim was missed: a restart takes 2.1 s, where it took 3.2.** What the table costs is nearly gone, and the rest is the JVM's warming up. In the next rehearsal 69 restarts missed, where 1,155 had.

## Each change, on real routers

A relay restarts with its disk and opens four addresses. Its network is one process with 2,400 floodfills and 4,000 other relays, on loopback. Those share one table and do not gossip, so nothing changes while it is away, which is the best case.
Each row adds to the one above, and all have the new short ids. The machine was shared with other work.

| | alone: CPU of the first 10 s, ms; of which its thread | 16 at once on one core: CPU until ready, ms | dials; kB received | the last is ready, s |
| --- | --- | --- | --- | --- |
| before | 3,190 (2,820 to 3,190); 1,776 | 3,270; 3,300; 3,595 | 239; 1,381 | 67; 66; an `open` timed out |
| no check again | 2,190 (2,010 to 2,290); 878 | 2,430; 2,445; 2,285 | 210; 1,305 | 52; 53; 53 |
| lists merged in batches | 2,080 (1,950 to 2,190); 781 | 2,235; 2,295; 2,165 | 197; 1,315 | 38; 38; 36 |
| patience for its own lag | 2,060 (1,900 to 2,210); 787 | 2,000; 2,025; 2,060 | 82; 729 | 33; 33; 34 |

The first column is `scripts/start-cost`, five rounds. The others are medians of the 16, in three alternating rounds.

**No check again.** The file of peers now has a keyed SipHash of each router info in the table, and of each saved key: 22 kB more. The table itself still comes from the vote.

| option that lost | why |
| --- | --- |
| Save the table itself, and fetch only what has changed | It would save the download too, but write 360 kB every two minutes, often to a memory card |
| Test a key's subgroup only when it is used | It would help a first start too. But a router passes its table on, and one invalid entry makes others refuse the whole answer. Every use would need the test |
| Remember the lists' relays too | A restart draws other lists, and a list can be meant for one router alone |

**Lists in batches.** Each list that came caused a merge of all, since the rule for promotion read the sample after every answer. With short lists `FullTableTest` counts 55 merges in a start, and now under 10.
A change of a large table now waits 40 s for its merge, where it waited 5. That part was not measured.

**Its own lag.** This is the feedback. A starved router's turn takes a second or two, so all its timers were due in every turn, and each began a new round: 14 pings, 8 to 24 questions, more lists, a second download.
At 24 to a core it made four times the dials, and its thread took twice the time. Now those waits grow by four times the thread's lag.

The test of that found a router that never joined. A ping on a new link takes two turns, an answer counts for 3 s, and each round drew new peers. So with turns of 1.5 s or more it never had the time. It now asks again on the open link.

## The floodfills' pings

Every floodfill pinged one that came, and again in each round in which a peer still lacked it. In `FullTableTest`, for each other floodfill:

| pings | before | now |
| --- | --- | --- |
| of one that returns with a newer router info | 1 | 0 |
| of a live one that peers lack, in two minutes | 21 | 2 or 3 |
| of 400 that return after a partition | 400 | under 100 |

The price is that a floodfill which has gone can be put back once in ten minutes. An invented one still cannot. Router infos that have left the table also stay checked for five minutes.
In a simulated partition of 240 from 360 routers, four fifths of them floodfills, the sample and that memory cut a router's handshakes in the 70 s after it from 277 to 151, and its CPU from 939 to 724 ms (seed 9702, one run each).
A side with under 160 floodfills gains less, since it stops remembering once its table is that small.

| option that lost | why |
| --- | --- |
| A quorum read, and a ping only if it fails | While a newcomer spreads, two verifiers seldom both have it. Two thirds of the pings would stay, by arithmetic |
| A ping as one signed packet | A second way to talk to a router, for about half of a cost that can be left out |
| A floodfill that is suspected issues a new router info, as in SWIM | After a partition, every router would check the whole table again |
| An update of one that is still in the table counts as an answer too (in `e185b199c`) | An ordinary update then used up the one return |

**Short ids** are SipHash-2-4, as in BIP 152. One takes 0.3 to 0.55 µs, where SHA-256 took 2.7 to 3.4.

## All together, simulated

`scenarios/starved/returning-machines.json` has 336 floodfills, and restarts its routers twice as fast as a rehearsal does.

| seed | restarts over 45 s: before, after | the slowest, s | failed messages |
| --- | --- | --- | --- |
| 1, without the patience | 12, 1 | 67, 46 | 5, 0 |
| 9703, with others' changes of that hour too | 11, 0 | 50, 33 | 0, 0 |

**A wrong guess:** that some state kept such a machine full for good. In the simulator it always recovered, within a minute of the last start. The starts had cost more than it had, and the backlog lasted.

## What is left of a start

The compiler takes 0.75 s, the main thread 0.45, and the router's thread 0.8, in which no step has over a tenth. Against 2,295 ms, in four rounds:

| | ms | why it was not taken |
| --- | --- | --- |
| compilation thresholds of 2; of 8 | 2,185; 2,375 | The interpreter spends what the compiler saves |
| `C1MaxInlineSize=10` | 2,085 | It had cost a steady router 9% |
| `-XX:+AOTClassLinking`, with the shipped training | 2,025, against 2,145 in six other rounds | 1.5 MB more for every router, for good |

The logger's `SimpleDateFormat` takes 45 ms. The benchmark's harness adds about 130 ms, and saves the 250 of the command line. A first start still checks the whole table, which takes 0.9 s.
