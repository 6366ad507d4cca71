# A kept reply was dropped in silence

    Findings: B10
    Status: fixed
    Test: DeskSafetyTest

A reply that no host had confirmed was kept, with the promise that it would be sent. If the desk was next opened after it had expired, it
left the outbox and looked like any other.

Now the desk stores a warning that names the thread, and marks the reply for good, on the page and in `desk read`. Sealing it again under a
new date was the other choice. But it may have arrived, its files have expired too, and an answer that is a month old should not go out
unless its author still means it. The text stays in the thread.

The review's story was run again on real processes, and passed.

**Attacked.** A kept reply could still be sent [to a colleague who had been removed](kept-reply-for-removed-colleague.md). Nothing else was found.
