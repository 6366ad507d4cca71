# On real machines

*Begun on 2027-01-04, at `5cd4a0c`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The question.** Is the simulator telling the truth? Every run here is of real router processes, on virtual machines with 1,500-byte packets.
The network, and not our harness, supplied `everyday`'s round trips, jitter and 0.5% loss. Faults were made from outside the lab, and written into
the history by `lab merge`. [The commands](../../docs/large-runs.md) are the same at every size. These are all such runs.

## 10,000 routers

64 machines of 8 cores, 37,500 destinations, 500,000 messages a minute for 15 minutes, at `aa9ad1e`. After 678 s, seven machines lost power within
54 s, and each came back 31 s later. One run.

| | target | real | simulated: 660 s, no power loss, `1781f47` |
| --- | --- | --- | --- |
| messages not excused, and of those failed | 1 in 10,000 | 6,931,181, **0** | 5,223,034, 0 |
| p50, ms | | 717 | 679 |
| p99, ms | 1,944 | **1,530**; 1,428 to 1,646 in each 10 s before the power loss | 1,395 |
| first contacts' p99, ms | | 1,735 | 1,623 |
| the worst minute's p99, ms | 4,665 | **2,214** | 1,450 |
| slowest of 4,190 restarted destinations, s | 45 | **9.3** | |
| violations | 0 | **0** | 0 |
| packets a second, each router | | 91 | 88 |
| CPU, ms a second; PSS, MB | | 15.2; median 40, largest 223 | |

![waits in the run of 10,000](../plots/real-10000.svg)

Another 335,026 messages were excused, because their own sender or receiver was down or had just started; 121,773 of those failed, explicitly.

**Were the machines saturated?** Measured from outside, the median machine was 58% busy and the busiest 78% while all was calm, and the busiest
two 91% during the power loss; memory was 23 to 25% full. No driver was more than 83 ms late. So the calm figures stand, and the worst minute is if anything pessimistic.
The 64 histories came to 50 MB, and took 27 s to merge and check.

**What the simulator hid.** Calm waits are about 4% longer, probably from waiting for a core at each hop. And the largest process grew to 223 MB.
[That was found and mended separately](busy-machine.md#memory), after this build.

## Four machines

400 routers at `3473edd`, with a power loss on the one machine that held asia, 15% of the routers. Nothing failed and no promise was broken, and the slowest
restart took 8.8 s. But the worst minute's p99 was 8,378 ms, and a machine reached 91%. That should have been a warning.

## 1,000 routers, and a run that went badly

Asia was cut off for 70 s. Then a machine was frozen for 40 s, two clocks were stepped by +90 s and −3,600 s, and a machine lost power and came back with an empty disk.

| run | routers to a core | busiest machine | failed, of about 390,000 | of them `no_capacity` | broken promises |
| --- | --- | --- | --- | --- | --- |
| 1, `f364de5` | up to 33 | 100% | 8,953 | 2,771 | **17 of promise 1** |
| 2, `aa9ad1e` | the same | 99% | 3,153 | 2,813 | none, but see below |
| 3, `1781f47` | about 11 | 96% | **0** | 0 | none |

**Promise 1 was broken in the first run.** Outcomes came up to 63.2 s after their messages. None was lost or doubled. The router gave up at 58 s and trusted
the last two to the machine, and a machine with no CPU to spare took five. Now it gives up at 52 s. That is slack, and not a proof: a process that gets no CPU
for 8 s is, in effect, frozen.

**Trouble fed itself.** When so many neighbours vanished, every router rebuilt at once, with four or five times the usual packets. Twenty or thirty
routers share each core here, so the machines filled, echoes came late, and live tunnels were given up for dead. That counted against guards, until
routers distrusted all of theirs for ten minutes. Now a router that distrusts six guards concludes that the fault is not theirs, and waits longer for echoes.
That cut the failures to a third. Those that remained all fell while a machine was over 94% busy, and were mostly explicit refusals.

**The third run** had the same faults, on 12 machines of 8 cores. Nothing failed, the worst minute's p99 was 4,511 ms, and the slowest restart took 6.7 s.
It has both later code and three times the room, so it does not show that the crowded case is cured; the room is the likelier cause.

**The simulator was not corrected for this.** It has no model of computing time, so it cannot show routers competing for a core. Volunteers do not share
cores in this way, but they do have slow machines. A cost for each packet and handshake, charged to each router's clock, is the next thing to add.

**The second run's report says 229 violations of promise 2.** Four mailbox routers had joined it as guests, for the test below. The history has no name for
a guest, and the checker takes a nameless last hop for a missing one. All 229 were tunnels with a nameless last hop, and none repeated a known hop.
The third run had no guests.

## Mailboxes

During the second run, machines whose mailboxes were being written lost power four times. Of 35,055 confirmed messages none was lost and none stored twice;
249 had at first been `unknown`. [The method, and a control that does lose mail](../decisions/mailbox-power-loss.md), have an entry of their own.

## Clocks that disagreed

One run of 500 routers on four machines (`1781f47`, with the harness's delays) reported 829 receipts that came before their acknowledgement, by up to 57 ms.
That would be a broken promise 1, so the clocks were measured, over UDP: against the first machine's they stood at −75, −55 and +123 ms. All 829 were from the
second or third machine to the fourth, and with those offsets taken out every receipt of the run came at least 87 ms after its message was handed over.
The checker was left as it is, and the run is not counted as a pass. Waits are timed on one machine, so they are not affected.

## What 40,000 would need

256 such machines, and about 800 core-hours: see [the plan](../../docs/large-runs.md).
