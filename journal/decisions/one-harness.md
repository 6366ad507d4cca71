# One harness for every black-box check

**The problem.** Four checkers had been written independently, on purpose. Each had its own launcher, router process, socket client, history, judge and self-test, and the siege, the power cuts and the bridges had three more launchers and two more clients.
A new feature needed its rules written twice, and twin rules had drifted: each was stricter than the other somewhere, and nobody could say where.

**The options.**

1. *One command in front of the four.* Nothing is shared, and the twins stay.
2. *One workload for routers and one for newsrooms,* with the older plans expressed as faults of the newer. That is the only way to lose thousands of lines, since the audit's applications, traffic and plans are about 1,200, and the rounds about 500.
   But it changes those plans' workloads and timing, on which every recorded verdict rests. Not done.
3. *Shared parts and one history for each kind of client, with the workloads kept.* Chosen. Twin rules become one function, and the few limits that belong to a workload are named in its record.

The history's format is that of the two promise checkers, unchanged. So their kept runs could be judged by both judges, which is the best evidence that nothing was lost: see [the table](../reviews/one-harness.md).

**The size.** The review guessed that 3,000 lines would go. That was wrong: most of the code is workloads, stories and forgeries, and all of those had to stay.

| | lines | of which imports | statements, without imports | bytes |
| --- | --- | --- | --- | --- |
| the seven tools | 14,313 | 751 | 8,305 | 600 kB |
| the harness | 13,072 | 1,116 | 7,479 | 556 kB |

The old code was mostly untyped and used `import *`. The new passes `mypy --strict`, which found two mistakes of the port before any run.

**A wrong guess.** Twins could not simply be replaced by the stricter one: in most pairs each had a condition that the other lacked. The merged rule has both.
