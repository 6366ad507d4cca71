# The newest reply was shown before older ones

    Findings: new
    Status: fixed
    Test: ReplyOrderTest

**How it showed.** Found by a tester of the clients, on real processes, with no fault. Ada replied twice, and then Bo once. The source and both desks showed Bo's reply before Ada's second, with no mark, against T7.
A desk that was restored from a backup misplaced its own reply in the same way.

**Cause.** A reply took its number from the desk's own inbox, and nothing fetched first. The page fetches only every two to four minutes, and `desk reply` never did.

**Fix.** A desk fetches before it numbers a reply, and asks for the roster again afterwards, since a fetch can be long. If the fetch fails the reply goes all the same.
`ConcurrentReplies` finds numbers that were used again, and the source and the desks are then told that the order is unknown. [A reader who lacks the first use cannot be told](unseen-reply-shown-last.md).

**What would not have done.** The tester's idea was to take only `number` from the fetch, so that a tip which nobody has seen does not look answered. But both orders also go by `answers`,
so the reply would still have come before that of a colleague who knew more tips. It now counts at least the tips that any earlier reply on the desk counts.

**Cost.** A reply waits for one more request for the directory and one fetch, which takes as long as a check does if there is a backlog or a silent host. No format has changed.
The mark is cautious: it can also appear when numbers start again because a colleague has deleted the thread.

**Rerun.** The tester's case, on real processes.

**Attacked.** On real processes, the tester's case held. With one of two hosts paused, a reply from the page took 30 s, and three that were cancelled after 1, 4 and 8 s ended at once and never arrived.
[A reply still came before one that the source had answered and deleted](reply-precedes-a-deleted-one.md). Restored desks, and numbers that start again, were only read.
