# A message that was sent once was shown twice, by the library's own resend

    Status: fixed
    Test: SendsAndRequestsIT.aMessageOfUnknownFateIsNotSentAgainUnasked
    Found by: a model testing ddc8b6ed

A keyed message was stored, and failed as `unknown`. Its owner acknowledged it, deleted the mailbox and opened it anew. The sender's next message brought the first with it, without `again`.

**The cause** was [the cure of an overtaken message](unknown-message-is-overtaken.md): for six days the libraries put a copy of it ahead of each new stream. That is safe only while the receiver knows the key, which a sender cannot tell. A mailbox also forgets keys when it is salvaged, restored or lost, and the name may be opened as a live address.

**The cure.** That mechanism is deleted. A duplicate breaks promise 1, and a late message whose sender was told `unknown` does not. Resending once, or for a shorter time, would only have made the duplicate rarer.

**The cost.** The older bug is open again, as it was in b664abbb.
