# A relay that has not measured its line accepted more tunnels than it carries

    Findings: W25
    Status: fixed
    Test: UnmeasuredLineTest.norDoesOneThatIsNot, CapacityEstimatorTest.anIdleLineThatHasNarrowedIsFoundOutBeforeReservationsExceedIt
    Found by: a model testing the core, at 48c9be0a

**How it showed.** Twelve real relays had lines of 1 Mbit/s and no `--up-kbit`. 180 destinations opened within 30 s, and each sent 20 kB. In four runs 152 to 180 were let in, and 106 to 134 of their messages timed out.
With `--up-kbit 1000`, about 90 were let in and none timed out. That breaks promise 5.

**Causes.** Tunnels stay when the estimate of the line falls, and it was too high in three ways.

1. The lines had narrowed after the relays started. A line that had once passed its checks was not measured again until it was full. By then relays had up to 233 tunnels, where 100 fit.
2. After a measurement the estimate creeps up, to try the line. Tunnels were accepted by that: 555 kbit/s on a line of 400, in the simulator.
3. There, one train now and then showed no spread, and raised the estimate to 2,200 for a second. Why it showed none was not traced.

**Fix.** The line is checked again whenever reservations have grown by a quarter. Once it has been found narrow, tunnels are accepted by 95% of what was measured, and one train cannot raise that.
With the first part, the real case went from 144 timeouts of 178 to 19 of 120, and no relay had over 122 tunnels. A steady user beside the crowd went from 22 messages of 101 to all. With both parts, at 331d3759, 2 of 92 timed out. That is one run each.
The simulated test passes on eight seeds.

**What failed.** Accepting few tunnels until the first check gained nothing, since that comes within a second. Counting what the line had carried in its best 200 ms left it a tenth too high.

**Cost.** A relay without `--up-kbit` sends up to 17 more trains while it fills, of 4 to 100 kB each. One with a narrow line takes a twentieth fewer tunnels.

**Limit.** Tunnels that were accepted before a line narrowed stay, as do those that come within one check.
