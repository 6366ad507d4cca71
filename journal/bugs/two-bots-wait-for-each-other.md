# A mailbox's handler and its sender can wait for each other

    Status: open
    Test: HandlersIT.aSenderThatAHandlerAsksMayAskBackThoughItsNextNoticeWaits, which is expected to fail
    Found by: a model testing 54ab48fb, on real processes

A service sent a mailbox two notices. For each, the `async` handler asked the service for details, and the service first asked back for a code. Nothing happened for 90 s. By reading, it lasts until a request times out, and for ever with no timeout. With one notice it works, and b664abbb finishes both. The guide now warns of it.

**The cause** is [the cure of messages that were handled out of order](handler-gets-later-messages-first.md), in `Responder._may_begin` and Node's `#mayBegin`. The question for the code waits behind the second notice, which waits for the first one's handler, which waits for the service.

**What is left to try.** Another stream's message could pass while the busy handler waits in a `request` to the same sender. But the receiver cannot tell a question from a notice that `send` has put on a new stream, so that notice would pass too, and the older bug would be back for such handlers. If a stream said that it is a request's, or which stream it continues, only the right messages would wait.
