# Beside relays that are starved of CPU, builds time out, and one of those relays refuses none

    Findings: new
    Status: open
    Test: verify/harness/run audit starved_early
    Found by: a model running the harness, at 9d5ed2ad

**How it showed.** Seed 109026 broke two rules of R44, on six cores that were 92 to 96% busy. No cell was counted as dropped, and none of 1,968 ordinary messages failed. It was run once. `starved`, with seed 109021, kept both rules.

| relay | waited for a core | answered `status` in | accepted | refused |
| --- | --- | --- | --- | --- |
| at niceness 19 | 93% of the time | 2.5 to 5.6 s | 4, all in the first 4 s | 65 |
| at niceness 12 | 65% | mostly 10 to 330 ms | 61 | 0 |

- `builds-unanswered`: two builds timed out, about 25 s into the minute. Probably the first relay's refusals came after their owners had given up. The record does not have those builds' paths.
- `short-of-cpu-accepts`: the rule calls a relay short of CPU if a thread waits for over half of the time. `TunnelAdmission` does so once the smoothed lag is over 200 ms, and a relay that gets many short turns can stay under that.
  Even then it accepts small tunnels that it owes or has lost. The record does not say which of these applied.

**Tried.** Nothing. Refusing sooner is no plain gain, since [refused builds go round relays that are as busy](collapse-on-full-cores.md).
It has no test that is expected to fail: the plan depends on the kernel's scheduling, and can pass.

**To try.** Record each relay's lag and each silent build's path, and run the plan on cores of its own.

**Run again** at c1c7459d, on three cores, seed 184102 kept both rules in 2,052 cases. Nothing had been changed for it, so one run does not close it.
