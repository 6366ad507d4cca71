# A reply to a request's answer failed, unless the asker was a mailbox

    Status: fixed
    Test: SendsAndRequestsIT.repliesToALiveAnswerGoOnThoughItsRequestHasClosedItsStream
    Found by: a model testing ddc8b6ed

The guide says to go on with a conversation by `message.reply`. On the answer that `request` returned, that failed with `stream_closed`, 10 times in 10.

**The cause.** `request` closes its stream. Only a mailbox's replies knew to take another.

**The cure.** A live reply on a stream of our own that has closed goes as a `send` to the same peer.
Leaving each request's stream open lost. It would hold a place at the bot and send keepalives, for the many programs that never reply, and the rest of an answer would wait unread for a minute instead of failing at once.

**The cost.** The peer sees the reply on another stream than the question.
