# After a refusal, a library's later message overtook earlier ones

    Status: fixed
    Test: SendsAndRequestsIT.afterARefusalAPeersNextMessageWaitsForThoseThatWereAccepted
    Found by: a model testing b664abbb

On a line of 1,000 kbit/s, after a `no_capacity`, 4 of 117 messages with receipts arrived after one that was sent later, in both libraries.

**The cause.** The library forgot a peer's label at the refusal, while that stream still carried what it had accepted, and the next `send` opened another. An address in capitals, or a drop with other white space, also got a stream of its own.

**The cure.** A peer's messages wait in one *lane*, which takes a new stream only when all of the last one's have their outcomes. It does not wait for `closed`, which never comes for a stream that was refused before it opened.
A mailbox's answers to one stream have such a lane too, so `reply` works again after one has failed.

**The cost.** After a refusal, the peer's next message may wait up to 60 s.
