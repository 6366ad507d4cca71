# The start of a surge can still delay conversations

    Findings: new
    Status: open
    Test: OverloadTest

When seventy destinations start long transfers in the same instant on a small network, over a tenth of other people's first messages take more than 5 s, in about one surge of three. In the runs that were timed, nine tenths had arrived by 5.7 s.

**How it showed.** `aCrowdThatSendsAllAtOnce…` asks that 114 of 126 messages be confirmed within 5 s, in each of three surges. It had passed since [the cure for surges](bug-surge-stalls-conversations.md), and failed
when [an unrelated change](bug-first-tunnels-lost-priority.md) drew it again. Its passing had been chance:

| virtual time | confirmed within 5 s, after warm-ups of 35 to 42 s |
| --- | --- |
| before that change | 118, 126, 126, 126, 93, 100, 83, 119 |
| after it | 126, 106, 126, 126, 126, 118, 106, 126 |

**Cause.** Probably that a destination which was idle at the first report of a queue starts its bulk transfers at 2,000 bytes a second, and seventy of those are more than the guards have left.
The talkers' tunnels report queues of up to 2 s at that time, and a first message needs several round trips through them.

**To try next.** With that first rate at 500 (`bulk` in `CongestionState`), all 126 were confirmed in each of twelve surges. It has not been run against the simulator's tests, and what it costs a lone transfer is not known.

**The tests.** The old one keeps its limit, asks it of forty surges, and is marked as expected to fail. A new one guards the cure that exists: it asks for a mean of over 94 in six surges, where there were 59 before that cure.
