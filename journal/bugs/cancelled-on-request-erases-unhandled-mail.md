# A cancelled `on_request` erased mail that no handler had seen

    Status: fixed
    Test: HandlersIT
    Found by: a model testing b664abbb

A Python program cancelled `on_request` and called it again. Of 401 messages with a receipt, 256 reached no handler, and were erased.

**The cause.** The responder took messages out of the inbox before it had a handler for them, and forgot them when it was cancelled. The next ack of their stream covered them.
Two readers at once had the same effect in both libraries: each took some of a stream, and the faster one's ack covered the other's.

**The cure.** A message stays in the inbox until its handler begins. While one is in hand its stream is *lent*, and no other reader is given the rest. A cancellation gives the streams back.
A stored message whose handler was cut short comes again, with `again`. A live one may not be shown twice, so its stream is dropped, and its sender is told of a failure.

**The cost.** None that was measured. See [the decision](../decisions/one-contract-for-the-clients.md).
