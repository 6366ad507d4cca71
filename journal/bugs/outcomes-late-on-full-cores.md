# On machines whose cores stay full, some outcomes came after 60 s

    Findings: K28
    Status: fixed
    Test: RouterLoopTest, LateRouterTest, LabelledStreamsTest.andSoonerOnceItsRouterIsLate

This breaks promise 1's time limit. In [a run of 446 real routers](../measurements/forty-thousand-real.md) that collapsed, 32 of 87,802 messages had their outcomes late. The ten that the report lists were `unknown` timeouts,
which came 61 to 63 s after they were accepted.

Those ten were at four routers. Each reported all of its late failures in one millisecond, so it had run no timer for 9 to 11 s, and a router leaves itself 8. All four stalls ended within 3 s of each other.
The driver was never more than 0.4 s late.

**Cause.** A full collection or a sync was guessed first. But router 319's history shows builds ending throughout its stall, which takes packets, while for ten seconds it started none and sent nothing. So it was inside one turn, reading.
A new backlog is read to its end before any timer runs, up to 64 batches. That is 0.4 s of work for a young process, and it had a 25th of a core.

**That part is mended:** the reading also ends after 2 s.

**But it was not all.** In a second run, on slower machines, there were 43 violations. The six that were read came after 60.4 to 63.0 s, at five routers, and at different times. They were not traced.
A turn's timers have no bound in time either, and nor has a collection.

**Traced.** A third run logged each turn of over 2.5 s, and every safepoint. Of 1,290 such turns on the two fullest machines, the 24 longest took 5 to 8.2 s, and each had spent 4 to 7.4 s reading, mostly one or two batches.
The limit was looked at only between batches of 128 packets, and a batch could hold several lists of relays, [at 10 to 25 ms of CPU each](../decisions/lists-in-an-outage.md). A timer that fell due early in such a turn also had to wait through the next.
Collections were not the cause: the longest took 2.2 s.

**A first cure.** The clock is read after every packet. Once a turn has lasted 1 s, time advances, timers run, and the rest of the batch belongs to a new turn. A process that gets no CPU at all for 8 s is still frozen, as promise 1 says.

**That cure had a fault of its own.** In [the collapse of 40,000 routers](../measurements/forty-thousand-real.md#the-run), 106 of 7.1 million outcomes came after 60 s, the last at 67.8. And 119 sends waited over 60 s to be accepted or rejected, one for 150. Some of those were excused, and the checker counted 150 violations.
Router 22762 had a fiftieth of a core. It ran timers every second, but answered its application only at 206, 242 and 291 s. The timers ran in the middle of the batch, and when they took a second themselves, they ran again after every packet. Applications' sockets were served only after the batch.

**Now the turn really ends.** The rest of the batch is copied, and read after the sockets and tasks have been served (`applicationsAreServedInTheMiddleOfASlowBatchAndNoPacketIsLost`).

**e51c8f90 bounded every part of a turn,** and not only reading. Sockets, tasks and timers leave their work to the next turn. Outcomes' deadlines and their flushes are `Timers.urgent`, which goes first and is never left.
`OutcomeDeadline` is the one owner of the deadline for streams and drops. While turns keep being over a second late it allows new messages up to 12 s less. It cannot shorten an accepted one, whose receiver has been told the deadline.
The clock is still read once a turn. Reading it again before the timers would show them a pause before the packets that waited through it.

**On real processes.** Thirteen routers opened 60 streams a second with 3 kB each, which took 0.6 of a core. Busy loops left them a fifth of that for 85 s, and then under a tenth for 85 s, when each thread had about a 160th of a core.

| | late outcomes | slowest, s | delivered | timed out | refused | longest wait for a reply, s |
| --- | --- | --- | --- | --- | --- | --- |
| before, two runs | 0, 0 | 53.6, 57.4 | 10,087, 6,502 | 20, 200 | 6,117, 4,779 | 58, 117 |
| after, three runs | 0, 25, 3 | 54.5, 60.9, 62.0 | 11,427, 7,897, 6,972 | 232, 296, 442 | 4,172, 3,288, 4,037 | 100, 120, 135 |

The first run of each kept its load for 70 s more. So these runs show no gain in lateness. More is accepted, more is delivered, and more times out.
Four other runs starved their own driver too, and cannot be judged: they counted 0 and 15 late before, and 124 and 9 after.

**What is left is the collector.** Two more runs of the new code, with about a tenth throughout, logged safepoints. They had 35 and 50 late outcomes, the slowest at 66.0 s. All that were listed came within 3 s of the end of one safepoint of 10.5 to 11.5 s in their router, its only one of over 1.5 s.
That is about 70 ms of CPU, and presumably a collection. No order of work helps while the thread is stopped, and the lag beforehand gave too little warning. A smaller young generation, or a margin that follows the thread's share of a core, has not been tried.
No test shows this, since it needs real starvation.

**That cure was taken back.** It showed no gain in lateness, and more messages timed out. With it, `LastingOverloadTest` [also failed](starved-routers-accept-and-time-out.md). 

## Where the late seconds go

Thirty real routers of `starved/busy-cores` were confined to one core for 110 s, beside 130 busy loops. The driver had another core, and was at most 0.24 s late. Each router logged its lag, its latest turn and its safepoints.
With seed 8401 at ca6302b1, two outcomes came after 63.9 s. The three longest stalls were 13.7, 12.5 and 11.8 s, in routers whose one full collection took 9.8, 8.6 and 8.0 s. Two more stalls of 11 s had no collection.
**The lag does warn.** Within 8 s of the starvation's start nearly every router had reported over 250 ms, and most stayed above 400. The earlier cure ignored a lag under 1 s, and could not shorten what had been accepted.

**The cure.** It can be shortened. A failure is `unknown` unless it is certain, and the promise is that nothing is handed over after 60 s, not after the failure: a stream's later messages have always failed with its first.
So `OutcomeDeadline`, the one owner for streams, drops and sends that wait for room, gives up sooner by 30 times the lag beyond 150 ms, and by 17 s at most. It looks again each second from the 35th. One late report alone is a pause, and does not count.

| the same run, once each | late outcomes | slowest outcome, s | slowest reply to `send`, s |
| --- | --- | --- | --- |
| before | 2 | 63.9 | 52.5 |
| with this and [the breaker](starved-routers-accept-and-time-out.md) | 0 | 49.1 | 54.4 |

The second run had less work, and no long collection, so it shows the margin and not its use. The same is true of [two more runs](collapse-on-full-cores.md#measured-again-with-the-breaker), whose slowest outcomes took 38 and 51 s.

**Cost.** A late router fails messages that would have arrived in their last 10 s. So can whoever floods it until it is late.

**What no cure reaches.** A router that was in time and then stands still for 8 s, or one that was late and does for 25, is frozen. Turns are still bounded only in their reading: bounding the rest had gained nothing.
Opening an address, a ping and a mailbox's ack keep their fixed times. They are not outcomes of messages.
