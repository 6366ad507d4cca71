# `./check` runs named steps

**The problem.** It printed 4,000 lines, took 17 to 20 minutes, and had to be run whole to repeat one part. New Python and shell files had no linter.

| change | gain by itself |
| --- | --- |
| Each step writes to `target/check`, and prints one line | About 20 lines for a run that passes. `./check only STEP` repeats one |
| The strict compile runs beside the tests, in a copy of the sources | The tests begin after a plain build of 40 s, and not a strict one of 127 s |
| The daemon's and the newsroom's unit tests run in one JVM for every eight cores | The daemon's took 189 and 226 s on 24 busy cores. In one JVM they had done 7 classes of 42 after 16 minutes, but on fewer and busier cores, so the two cannot be compared |

**Linting.** Older scripts are exempt by a list, and not by asking git which files are new, since a shallow clone cannot answer that.

**Not reached:** ten minutes. The newsroom's unit tests take about that long by themselves, and the tests on real processes, which wait for them, six to eight more.
Running the two together was not tried: those tests allow no failure, and starved routers time out.

## Steps in virtual time now fill idle cores

They run at the lowest priority, so the tests on real processes wait only for the unit tests that use real clocks. Spin's searches run side by side.
Stretching passphrases was 47% of `TruthfulnessTest`'s samples, so the fixture now computes each hash once: 93 CPU-seconds became 52, though the first had a profiler attached. Another collector, or compact headers, gained a core test nothing.
With 220 more tests, the whole took 867 s on 24 cores beside other work.
