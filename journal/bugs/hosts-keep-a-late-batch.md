# A mailbox with hosts keeps a message that was stored too late, if its router is killed first

    Findings: new
    Status: fixed
    Test: WriterTest, HostedMailTest

Nothing is lost, and the sender was told `unknown`. But promise 1 says that nothing is handed over after its 60 s, and this message is shown.

**How it shows.** By reading, by a second reader, a model; it was not run. It is [a bug that was fixed for one copy](late-batch-outlives-a-crash.md), and comes back with hosts, in two ways:

- A host begins a write in time, and its disk stalls. The router is killed before it can take the batch back.
- One host has the batch in time, and the router is killed. The others copy it whenever they next reach that host, and a reader writes it back. Neither heeds the deadline.

**Cause.** One copy takes two commits, and a start drops a batch that lacks the second. With hosts there is one write, so a later run cannot tell a batch that had its receipt from one that had none.

**Fix.** Each host does what one copy does. Its first commit lists the rows as provisional. It then reads its clock, and its second commit keeps the rows that were in time and erases the others. It holds the disk's lock throughout,
and erases the listed rows before any other use if a crash or an error comes between the two. That costs a small commit at each host, and no round trip. It needs nothing of the router, so it does not matter when that is killed.

**The second way remained**, as [a bug of its own](one-hosts-copy-appears-later.md). The fix's author held that it is not late, since every copy descends from one that was on a host's disk before the deadline, as with one copy. A second reader did not agree.

**Options that lost.** Neither was built then. The second [has been since](../decisions/closing-a-writers-log.md).

| option | why not |
| --- | --- |
| A second write before the receipt | A round trip more for every message. And the second write can itself reach only one host, so the message can still appear later |
| A fence: a later run that has scanned the mailbox after a batch's deadline makes void whatever it did not meet | To that run, "only the host that is cut off has it" looks the same as "the cut-off host and one that now lies, or has an old disk after a double fault, confirmed it". Today such mail comes back with that host. A fence would erase it for good, and so could a wrong clock. It would trade a message whose sender was told `unknown` for one whose sender was told `stored` |

**What is left.** A host that finds damage at that very start mends its database from the rows alone, without the list.

**Tests.** `aRecordWhoseSyncEndsAfterItsDeadlineIsErasedAgain`, `aHostThatIsKilledBeforeItHasLookedAtTheClockKeepsNothingOfThatWrite` and `aHostWhoseDiskStallsPastTheDeadlineKeepsNothingOfTheBatch`.

**A hole in the fix.** One holder of the lock can commit several batches, and the list was settled only when the lock was taken. After an error between a batch's two commits, the next batch gave a receipt for a provisional row, which was then erased. Each batch now settles the list first: `aRecordThatAnErrorHasLeftProvisionalIsNoGroundForAReceipt`.
