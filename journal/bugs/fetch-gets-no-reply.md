# `fetch` gets no reply while mail keeps coming, or once the credit is used up

    Status: open
    Test: none yet
    Found by: a model testing 485ad10b5, on real processes

**How it shows.** Six senders write about ten keyed messages a second to a mailbox with hosts. `fetch` gets no reply for as long as they go on, though all that was stored before it is shown within 4 s. Nor does it get one if the last message has used up the reader's credit, until more is granted. Nothing is lost.

**Cause.** `MailboxCursor` ends a fetch only on a read that brings nothing, and it reads only while there is credit.

**A cure, not built.** `HostedFeed` would mark the place in its queue at which the poll ended, and the fetch would end once all before that mark has been shown or set to wait. That needs no further read, and so no credit.
