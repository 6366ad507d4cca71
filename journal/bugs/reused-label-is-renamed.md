# Unacknowledged answers on a label that is used again come back under another

    Findings: new
    Status: no fix is possible
    Test: MailStories.thatStreamKeepsItsLabelOnTheNextConnection (expected to fail)
    Found by: a model testing the fixes to stored mail, at 95454d0f

**How it shows.** A program asks on label 1 at each start. Its second run is shown the answer, and ends before its ack. The third gets it under a label of the router's, so may handle it twice, and `ack 1` is refused. bac96f4a kept the label. Nothing is lost.

**Cause.** It is the price of [ruling out a loss by an old ack](old-ack-names-a-reused-label.md), whose entry has the options that lost. The socket's page states the exception, which is a weaker promise.

**Not tried.** Keep the label while only one stored stream has it, and refuse only an ack that comes before this connection was shown that message. That leaves a race in which mail is lost.

## The proof

1. A program's first run asks on label 1, is shown the answer, sends `ack 1 0`, and dies before the reply. Its second run asks on label 1, and dies before it has read the new answer.
2. The third run may repeat the first ack, as the socket's page allows. If it is shown the new answer under label 1, it will acknowledge that too.
3. Both are the bytes `ack 1 0`, and the old one may be on its way as the answer is shown. To obey it can erase an answer that nobody has read. To refuse it leaves no way to acknowledge the new one.
4. So the new answer needs another name, or acks need a new field, which released programs do not send.

**What the product says.** Each stored message has a `stream_id`, which stays the same and which `ack` always takes. The renamed answer has `again`, and `answers`, with the label that was chosen. The ambiguous ack gets `bad_request`, with the reason. Nothing is lost, and a label that is used once is never renamed.

**A second reader of this proof, a model that wrote none of it, agrees.** Holding the new answer back until the connection has had time to repeat old acks does not help, since nothing bounds when a program sends one.

**Read again, for programs that acknowledge only by `stream_id`.** The proof does not bind those, but the router cannot know that a connection is one without step 4's new field. And such a program loses nothing by the renaming, since its name for the stream has not changed. So the verdict holds.
