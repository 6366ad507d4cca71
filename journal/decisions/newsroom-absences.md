# Absences in the newsroom's search

**The problem.** The worst bugs of b664abbb's newsroom needed days or years between two steps: [a slept upload](../bugs/slept-upload-loses-its-files.md), and [a desk that was closed for a year](../bugs/failed-check-erases-a-waiting-tips-key.md). The search skipped twelve days at most.

**Chosen.** `lab newsroom --absences` takes a seed's usual story, and puts one to three absences of 2 to 730 days between any of its steps. In half of the stories another falls seconds after an upload has begun.
It is a switch, so that the seeds in tests and in this journal keep their stories.

**Measured.** Seeds 1 to 120, once, simulated, with those cures in: 47,716 checks that a letter was kept, and none failed. One seed, 23, [found a bug](../bugs/paused-host-stops-its-upkeep.md).

Seed 8673 failed `RECOVERY`: a source was still told that the order of two replies is not known. The first guess was that one had been on a single host. The shrunk story has no fault at all. Ben's keys had lapsed in an absence of 100 days, so Cy's reply was not sealed to him, and he then wrote his own.
The warning is true, and the judge now allows it where the earlier reply is known not to have been sealed to the later one's author.

**Left to do.**

- The search was not run with the cures taken out, so it is not known to find those two bugs.
- `./check` runs no batch with absences.
