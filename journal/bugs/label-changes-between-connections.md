# An answer that another router stores changes its label on the reader's next connection

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.anAnswerThatAnotherRouterStoresHasOneLabelOnEveryConnection
    Found by: a model testing stored mail, at f14d457b

A connected reader is shown it under a label of the router's, as the socket's page says. Its next connection is shown it under the asker's label, so it may be handled twice. An ack of either label erases it, and nothing is lost.

**Cause.** A connection counts only the labels that were stored at its `open` as ended. It may yet choose any other itself, so it cannot be shown a later one.

**Not built.** The connection could be told of the label when the answer is met, and refuse it from then on. That would fail the `send` of a program that counts from 1 at two routers.

**Fixed** by [mail as facts](../decisions/mail-as-facts.md). The label is given to the stream when its answer is met, and a later `send` that would open a stream with it gets `stream_closed`.
