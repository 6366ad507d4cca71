# A mailbox's handler was given one sender's messages out of order

    Status: fixed
    Test: HandlersIT.oneSendersStoredMessagesBeginInTheOrderOfTheirArrival, HandlersIT.aReaderThatFollowsACancelledCallGetsOneSendersMessagesInOrder, RandomFaultsIT.theContractHolds
    Found by: a model testing ddc8b6ed

A program sent 0 to 39 to a mailbox, each after the last one's receipt, and its router restarted half-way. `on_request` was given 0, 20, 1, 21 and so on.

**The cause.** `send` takes a new stream unseen, and the handlers took one sender's streams in turn.

**The cure.** One sender's streams are taken by the arrival of their first unread message. In a mailbox, a message also waits while an earlier one of its sender's waits behind a running handler, so `async` handlers begin in order too.
A live address does not wait so. There a sender's next stream begins only when the last is settled, and waiting would use up deadlines.

In Python, a reader that followed a cancelled `on_request` could likewise get a later stream before the cancelled handler's message was back. The cancellation now waits for the handlers.

**The cost** was that a sender with a backlog behind a slow handler held up its own later requests, [even for ever](two-bots-wait-for-each-other.md). So only the streams of one series wait for each other now.
