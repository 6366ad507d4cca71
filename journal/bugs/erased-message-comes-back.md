# An erased message was written to the disk again

    Findings: new
    Status: fixed
    Test: ChatTest.whatWasErasedBeforeItsAckWasStoredDoesNotComeBack, ChatSearchTest
    Found by: a model testing the chat, at bac96f4a

**How it showed.** The router died before a message's ack was stored. After `/forget`, the text and its writer's address came back, as from a stranger.

**Cause.** A repeat was known only by the message's own row.

**Fix.** Erasing leaves a hash of the sender and the id, for 32 days, which is looked up before anything is written. It has no salt: the id is random, and a salt would lie beside it.

**Cost.** For those days, whoever has this disk and another copy of a message can show that it was here. That is why the hash is not kept for ever. A sender that never had its receipt, and next runs after those days, still brings its message back.
