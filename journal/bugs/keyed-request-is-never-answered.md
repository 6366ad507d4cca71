# A throwaway's keyed request is not answered when it is repeated after its router's restart

    Status: open
    Test: LibrariesIT.aThrowawaysKeyedRequestIsAnsweredWhenItIsRepeatedAfterARestart, which is expected to fail
    Found by: a model testing 1c967a92c

A throwaway repeats `request` with the same `key` after its router was killed. If the first had arrived, each repeat times out.

**The cause.** The mailbox confirms the repeat and hides it, as a key asks. Its bot knows only the first stream, which is dead, and nobody can open another to an address that is not published.
Before [a throwaway kept its address](keyed-resend-is-stored-twice.md), the repeat was answered, because it was handled a second time. That is worse for whoever gives a key, so that cure stays.

**What is mended.** A repeat now takes the answer to any earlier request with its key, so one that comes on a stream that is still open, through a drop, or to a published address. `SendsAndRequestsIT` has that.

**What is left.** The mailbox would have to carry an answer for the first stream on the repeat's. The library cannot refuse the repeat, since the first may not have arrived.
