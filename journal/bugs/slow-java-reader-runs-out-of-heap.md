# Java's `Client` kept unread messages without bound while a reply was awaited

    Status: fixed
    Test: ClientTest.whileAReplyIsAwaitedOnlySoManyLiveMessagesAreKept
    Found by: a model testing b664abbb

An application took 2 s for each message, while five a second came with 1 MiB each. With a heap of 96 MiB the reading thread died of an `OutOfMemoryError`, and `next` waited for ever.

**The cause.** `Client` stops reading at 8 MiB, unless a reply may be behind the messages. So each `ack` emptied the router's queue into the heap.

**The cure** is that of the other libraries. Beyond 64 MiB, or an eighth of the heap, a live message is left out with the rest of its stream, and its sender is told of a failure. A mailbox's are bounded by credit. An `Error` on the reading thread now ends every wait.

**The cost.** A program that lets more than that wait now fails some senders, where it used the heap.
