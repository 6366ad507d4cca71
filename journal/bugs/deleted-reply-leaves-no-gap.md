# A reply that the source had deleted left no gap on a colleague's desk

    Findings: new
    Status: fixed
    Test: ConversationTest

**How it showed.** Found by a tester of the clients, on real processes. Ada replied, and the source read the reply, deleted it and wrote "yes, agreed". A colleague who then fetched saw two tips, and no sign that anyone had answered.

**Cause.** Gaps were found by the letters' numbers. The last reply has no later one to show its number, and a source forgets the replies that they delete.

**Fix.** A reply's tombstone names the thread's reply box for its day, which a desk can derive. `MissingReplies` marks the thread if the desk never had that item, and the page, the transcript and `desk read` say that a reply is missing. `aReplyThatTheSourceDeletedShowsAsMissingOnlyOnDesksThatNeverHadIt` shows it. The colleague still cannot read the reply, which is [as it must be](deleted-reply-lost-to-colleagues.md).

**What lost.** Counting tombstones at the source would show nothing until the source wrote again.

**Cost.** A fetch that meets tombstones of letters which it never had derives a key for each thread and each of their days. The note's place is right only to the day.

**Attacked.** By a second reader, on real processes. In Chromium the note stands between the two tips, and only the colleague has it. [A host could forge it](forged-missing-reply.md), even in a thread that nobody had answered.
In a unit test with 3,000 threads and tombstones of 30 days, a fetch held the inbox for 12.5, 12.6 and 15.2 s, since it read a letter for each thread and day. It now reads one for each thread, and takes 2.2 to 2.4 s. Both were measured on a busy machine, one after the other.
