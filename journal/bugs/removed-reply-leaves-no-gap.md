# A thread does not show where a removed journalist's reply was

    Findings: new
    Status: open
    Test: RemovedJournalistTest

It takes a desk that had not fetched a reply before its author was removed. So save the threads that `desk recover` names.

**How it shows.** Found by a tester of the operator's tools, on real processes. It is what remains of [a recovery's claim](recover-claims-every-message.md).
A source writes, Ada replies, and the source answers. Ben takes over from Ada. `desk recover` names the thread, but the thread itself has the two tips and no mark between them, against T7: `aRecoveredThreadShowsThatAReplyIsMissing`.

**Cause.** A reply whose author is not in the roster is passed over. A gap shows only in the numbers of the letters that a desk has, or by a tombstone.

**What is left to try.** Nothing was built. Anyone who knows a thread's keys can write such a reply, so marking them all would [let the mark be forged](forged-missing-reply.md).
A recovery could mark those that the former desk has. That needs a new stored mark, since the present one says that the reply was deleted.
