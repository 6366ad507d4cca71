# A busy mail host that is short of CPU takes minutes to catch up

    Findings: K14, K73
    Status: fixed
    Test: CatchingUpTest, verify/harness/run drops five

R83 allows two minutes, and broke at d0ffd619, with seed 82001. The cores were full, and the machine's hypervisor took two fifths of their time.

| plan | the host's disk | the others had | it served after |
| --- | --- | --- | --- |
| `five` | its own | | 28 s |
| `five` | empty | under 30 MB | 127 s |
| `five` | 15 s old | about 50 MB | not in 270 s. Another host was then replaced, and neither served in six more minutes |
| `chat` | its own | 23 MB | 43 s |
| `chat` | empty | 11 to 22 MB | 52 s and 300 s |
| `chat` | 15 s old | 23 MB | 175 s |

Meanwhile the group has no spare, so one more fault closes it. In `five` that failed 5,635 of 26,781 messages, each explicitly.

A few thread dumps suggest two causes. Neither has been tested.

- The empty host was checking strangers' proofs of work, one Argon2 after another, in `Copier.store`.
- The host with the old disk was in `Copier.follow`, which ends only at a last page none of whose records has since been erased. While mail and acks arrive, that end moves.

A cure for the second would stop at the place that the donor's log had reached when the round began. That changes [the argument for catching up](../../docs/protocol/store.md#catching-up), so its model must change first.

At 635b8825, with seed 83001, empty hosts took 109 to 157 s in `two`, and one with its own disk 62 s. No message failed. In `chat` they took 66 and 108 s, and under the lighter load of `five-apart` 32 to 48 s.

## Fixed

[The decision](../decisions/catching-up-under-load.md) has the causes. With the cure, `five` kept every rule with seed 91001, under 33,597 messages.

| the host's disk | it served after, s |
| --- | --- |
| its own | 41, and 48 when two were killed |
| 15 s old | 32 and 38 |
| empty | 36, and 63 and 70 for new hosts |

That is one run. The hypervisor took far less of the cores than in the first table, and neither the old code nor `chat` and `two` were run beside it. So it does not show what each change gains.

With the log's rereading bounded, and the plan's wait back at two minutes, `five` kept every rule with seed 5301 on four cores. None of 19,382 messages failed, and all hosts served 13 to 29 s after each kill, wipe, old disk or replacement.
