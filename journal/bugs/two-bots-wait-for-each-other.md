# A mailbox's handler and its sender waited for each other

    Status: fixed
    Test: HandlersIT.aSenderThatAHandlerAsksMayAskBackThoughItsNextNoticeWaits, HandlersIT.theNextStreamOfASeriesWaitsForAHandlerThatAsksItsSender, LibrariesIT.aSendersNextConnectionWaitsForAHandlerButItsRequestDoesNot
    Found by: a model testing 54ab48fb, on real processes

A service sent a mailbox two notices. For each, the `async` handler asked the service for details, and the service first asked back for a code. Nothing happened for 90 s. With one notice it worked, and b664abbb finishes both.

**The cause** was [the cure of messages that were handled out of order](handler-gets-later-messages-first.md). It made all of a sender's streams wait for each other. The question for the code waited behind the second notice, which waited for the first one's handler, which waited for the service.

**The cure.** A stream of a library's `send`s now [says that it belongs to a series](../decisions/series-of-streams.md). Only those of one sender wait for each other, and so do a peer's answers to one stream. Their handlers no longer overlap.

**The cost.** The streams of a sender on the bare socket or in Java are served side by side, as in b664abbb, unless they name a series. A request can pass the same sender's notices while those wait for an `async` handler.
