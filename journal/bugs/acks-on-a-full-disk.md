# On a full disk, a mailbox's acks held up all mail for minutes

    Findings: new
    Status: fixed
    Test: AckQueueTest

**How it showed.** Found by a tester of the router, on real processes. 28,700 messages of 1,000 bytes had filled a disk. The reader came back and sent an `ack` for each. After 202 s, 4,375 were answered, and senders got `timeout` meanwhile. No mail was lost.

**Cause.** A batch of acks whose journal did not fit was deleted with one synced transaction for each ack, and all in one job of the thread that every mailbox shares.

**Fix.** A `Removal` fills each step with as many acks as fit, or with a part of a large one. Each step is a job of its own, after which its acks are answered.
The steps go on when the reader leaves, so the acks now wait in the mailbox's `AckQueue`. The next reader and `delete_mailbox` wait behind them, as they did in the thread's queue.

**Rerun.** All 28,695 acks were answered in 6 s, and before the fix 3,547 in 91 s. One run each.

**Tests.** `manyAcksShareASync`, `otherMailboxesAreServedBetweenTheSteps` and `ifAStepFailsOnlyTheAcksOfEarlierStepsSucceed` fail without the cure. The other three hold the order that the one job used to give.

**Cost.** An orderly stop no longer finishes the acks that it has not answered, so their messages are shown again.

**Attacked** by a second reader, on real processes. Thousands of acks, single or cumulative, were under way on a full disk beside new mail, when the reader left (twice), the router was killed (twice) or the power was cut (four times).
No message without an ack was lost, none came back after its ack was confirmed, and none was shown twice in one pass. In the tester's case, on a smaller disk, all 13,711 acks were answered in 8 s. The order of `AckQueue` at a stop and at `delete_mailbox` was only read. The changed tests assert what they did before. Nothing was found.
