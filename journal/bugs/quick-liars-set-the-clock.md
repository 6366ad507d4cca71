# A minority that answered first set the clock for a moment

    Findings: new
    Status: fixed
    Test: WrongClocksTest, NetworkClockTest

**How it showed.** Five liars among the fourteen peers that a router asks could set its clock to any date, if they answered first. It said that it was
synchronised until the honest answers arrived, 15 to 75 ms later. A floodfill dated its router info a year ahead in that time, and after an ordinary restart all 14 others kept that one.

**Cause.** The clock took a majority of the answers that it had, and liars choose when they answer. [Late liars](late-liars-renew-the-doubt.md) used the same freedom.

**Fix.** A subnet that has been asked counts against every majority until it answers, or for the 2 s after which its answer would be discarded. So a verdict is
one that no answer on its way can overturn, and the rule that took a verdict back is gone. With enough samples in hand the router asks nobody else until it has the verdict,
or dead peers could put that off for ever.

Three siblings went with it:
- Five quick peers could confirm a time that was in doubt. They need not lie: machines on one host are paused together, and are the nearest.
- The last 15 *answers* were kept, so the liars of overlapping rounds could push the others out by answering last. Samples now leave in the order in which they were asked for, a whole round at a time.
- A subnet was not asked while a ping to it was open, even if a jump or a doubt had made that ping useless. That left the slow ones out of the next vote. This was found by reading, and has no test of its own.

**Cost.** Nothing while most of those asked answer. Where half are dead, the time or the end of a doubt comes up to 2 s later. In virtual time, with 25 ms each way and seven restarts for each row, median and worst, in seconds:

| routers | dead | has the time: before | after | a destination is ready: before | after |
| --- | --- | --- | --- | --- | --- |
| 8, 16, 60 | none | 0.1, 0.1 | the same | up to 3.7 | the same |
| 8 | a quarter | 1.1, 2.5 | 0.1, 2.5 | 3.4, 4.6 | 3.5, 4.6 |
| 8 | half | 1.0, 2.5 | 2.0, 4.5 | 4.0, 6.1 | 4.1, 5.7 |
| 16 | half | 1.1, 2.5 | 2.0, 4.5 | 3.5, 6.0 | 3.7, 6.2 |
| 60 | half | 0.6, 0.9 | 0.2, 2.0 | 2.8, 7.1 | 2.9, 5.8 |

A small network waits for relay lists meanwhile, which hides the delay.

**Not done.** A subnet that has just timed out could be left out of the count, which would save the second 2 s. But it may have been our own line that was down, and the quickest would then win again.

**What it assumes.** Whoever can delay honest answers by 2 s has made those peers silent, and the quorum is then the only defence.

**A test was replaced.** `NetworkClockTest.aMajorityOfTheQuickestAnswersDoesNotOutlastTheRestOfItsRound` required that the liars set the clock. Its successor forbids that.
`RestartTest.aDestinationWhoseRelaysTurnOutDeadFetchesNewLists` failed on 2 seeds of 12, before and after, and now on its own. It looked for a newcomer among the far ends, but the pool can be whole again before
the new lists arrive, and then builds nothing. [Its successor](../reviews/changed-tests-time.md) looks in that list first.

**Rerun.** The tests, on seven seeds. 250 new seeds of the fault search, which found [a lasting tie](no-majority-for-an-hour.md) and [three relays](three-relays.md), both older than this cure.
On real processes, the plans `pause-vm` and `clocks` kept every row but R30. No liar was played on real processes.

**Attacked.** A second reader saw two tests fail when awaited subnets do not count, and read for a wait without end: round trips over 2 s put off a verdict only until the last open ping is 2 s old.
Delayed honest answers did break it for an unlisted router, where [one card could do the delaying](card-chooses-the-clocks.md).
