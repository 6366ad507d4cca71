# Receipts fall to a quarter in the first 5 s of a surge

    Findings: new
    Status: open
    Test: verify/harness/run audit overload
    Found by: a model running the harness, at f14d457b

**How it showed.** Seed 109019 broke `R45 goodput-falls`: the surge's first 15 s confirmed 40.1 messages a second, where 50.6 were due. None of 4,829 ordinary messages failed. It was run once, on four cores that were then 88 to 96% busy.

| seconds from the surge's start | -5 to 0 | 0 to 5 | 5 to 10 | 10 to 15 |
| --- | --- | --- | --- | --- |
| receipts | 288 | 64 | 246 | 273 |
| median wait, s | 0.09 | 2.4 | 1.7 | 0.34 |

[Earlier audits](../reviews/audit-runs.md) often broke this rule, as `goodput_holds`.

**Cause.** Not traced. In those seconds ten new destinations on each host build, publish and send on lines of 2 Mbit/s, and [their first long messages count as conversations](surge-fails-ordinary-messages.md). Lack of CPU is not ruled out.

In virtual time the same fall comes from [the newcomers' builds](../decisions/one-admission.md#the-surge-1), four in five of which are refused. It happens even if they send nothing.

**Tried.** Nothing beyond what that entry lists. It has no test that is expected to fail: the plan can pass.

**Run again** just before 3ecf07b8, on three cores, seed 184105 kept R45, and none of 4,380 ordinary messages failed. Nothing had been changed for it, so one run does not close it.
