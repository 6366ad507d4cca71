# When relays die beside slow ones, more messages fail than before the cure of the collapse

    Findings: new
    Status: fixed
    Test: SlowNeighboursTest.norCanTwoMakeItWaitForOneThatHasBeenPrompt
    Found by: a model trying to break that cure, at 0d8689b9

**How it showed.** On real processes, all that 3 of 16 relays sent was delayed by 2 s, and seven others were killed. In the next 45 s, 85 of 676 messages on new streams between untouched routers failed: 18 timed out, and 67 were refused.
On bac96f4a, 5 of 774 were refused. It showed in both runs, on shared cores, and not without the slow relays. Every failure was explicit and in time.

**Cause.** Two slow subnets made every link take 15 s to fail, also those whose neighbours had always been prompt.

**Fix.** Such a link gets that patience only if most neighbours have been late in the last minute. Dials keep it.

Messages not delivered, of 4,800, in a copy of that story in virtual time, on the same 24 seeds:

| | |
| --- | --- |
| bac96f4a | 363 |
| with the cure of the collapse | 485 |
| tunnels' timeouts are patient only under lateness, which was the first guess | 555 |
| all links are, but that fails a test of the cure | 291 |
| established links are: the fix | 318 |

In the case that first showed it, on real processes, none of 574 failed, in one run.
A second attempt joined the third and fourth rows. On 48 seeds it left 430 undelivered, against 531 at bac96f4a and 913 with the cure. It was not taken, since it also fails that test. It was not compared with the fix on those seeds.

**Cost.** None showed in `busy-cores`, on seeds 301 to 328: 6,426 messages failed, against 6,127 at 63ac9f78. Each missed promise 4 on one seed, with 48 and 50 s.
