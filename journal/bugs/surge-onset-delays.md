# The start of a surge could delay conversations

    Findings: new
    Status: fixed
    Test: OverloadTest, TransferPacingTest

When seventy destinations started long transfers in the same instant on a small network, over a tenth of other people's first messages took more than 5 s, in about one surge of three.

**How it showed.** Found by a developer, in virtual time. `aCrowdThatSendsAllAtOnce…` asked that 114 of 126 messages be confirmed within 5 s, in each of three surges. It had passed since [the cure for surges](surge-stalls-conversations.md), and failed
when [an unrelated change](first-tunnels-lost-priority.md) drew it again. Its passing had been chance:

| virtual time | confirmed within 5 s, after warm-ups of 35 to 42 s |
| --- | --- |
| before that change | 118, 126, 126, 126, 93, 100, 83, 119 |
| after it | 126, 106, 126, 126, 126, 118, 106, 126 |

**Cause.** A destination that was idle at the first report of a queue started its bulk transfers at 2,000 bytes a second, and seventy of those are more than the guards have left.

**Fix.** They start at 500 (`CongestionState`). The test asks the old limit of forty surges. With this change alone, on seeds 0 to 3, all 126 were confirmed in 159 of 160 surges, and 120 in the other.

**What it broke.** `aBacklogForOnePeerDoesNotStarveALongMessageToAnother` failed. A decrease starts from the rate in use, and at these rates datagrams are seconds apart, so the meter took a busy sender for idle and each report set it back to 500.
A sender that waits for its rate now counts as using all of it (`RateController`).

**Cost.** A backlog that begins just after a report takes 8 s longer to reach any given rate, until the limit is lifted after 24 s. A lone transfer that fills its line is as fast as before: see [the figures](crowd-transfers-time-out.md).

**Attacked,** on real processes. The promise check's `surge` plan, seed 9401, broke no rule but the stated limit of a mailbox on an old disk. R45, that a surge does not fail other people's messages, held in 2,448 cases.
A byte stream on a line of 128 kbit/s carried 71, and 52 before. The changes to `RateController` were otherwise only read. Nothing was found.
