# Absences in the newsroom's search

**The problem.** The worst bugs of b664abbb's newsroom needed days or years between two steps: [a slept upload](../bugs/slept-upload-loses-its-files.md), and [a desk that was closed for a year](../bugs/failed-check-erases-a-waiting-tips-key.md). The search skipped twelve days at most.

**Chosen.** `lab newsroom --absences` takes a seed's usual story, and puts one to three absences of 2 to 730 days between any of its steps. In half of the stories another falls seconds after an upload has begun.
It is a switch, so that the seeds in tests and in this journal keep their stories.

**Measured.** Seeds 1 to 120, once, simulated, with those cures in: 47,716 checks that a letter was kept, and none failed. One seed, 23, [found a bug](../bugs/paused-host-stops-its-upkeep.md).

**Left to do.**

- Seed 8673 fails `RECOVERY`: a source is still told that the order of two replies is not known. The first was on one host only when a colleague wrote the second, so by reading the warning is true, and the judge should excuse it. That is not proved, and it has no test. The batch of 100 from 8601 was stopped before its end.
- The search was not run with the cures taken out, so it is not known to find those two bugs.
- `./check` runs no batch with absences.
