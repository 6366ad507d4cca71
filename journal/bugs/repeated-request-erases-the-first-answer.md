# A repeated keyed request erased an answer that no program had been given

    Status: fixed
    Test: SendsAndRequestsIT.aRepeatedKeyedRequestGetsTheFirstAnswerThatHasComeAlready, SendsAndRequestsIT.aRequestsAckWaitsForAnEarlierMessageThatTheProgramHolds, HandlersIT.aHandlersAckWaitsForAnEarlierMessageThatTheProgramHolds, RandomFaultsIT.theContractHolds
    Found by: a model testing ddc8b6ed

A keyed `request` timed out, the first part of its answer came, and the program repeated the request. That returned the second part, and its ack erased the first. Both had receipts. Two testers found it, one as `repeated-request-erases-an-unread-answer`.

**The cause.** An answer went to its request past the inbox, where an earlier message of its stream could lie. An ack covers all earlier ones.

**The cure.** Every message passes through its stream's queue, and one function takes from the front of that, for a reader, a handler or a request. A repeat takes the first unread message that answers its question, also one that has come already.

**The same mistake elsewhere.** The ack of a request or a handler also covered a message that `async for` had given out, and that the program had not finished. `Session` now holds the library's own acks back until the program has acknowledged those, and checks them against dropped messages as it does the program's.
Java's `Client` has one queue and no acks of its own, and the web's module hands each stream over in one chain, so neither has such a path.

`RandomFaultsIT` now repeats keyed requests, answers in parts that come one by one, and keeps messages unacknowledged. All 12 of its runs fail on the old libraries, 9 of them by this kind.

**The cost.** A small record for each stream of which the program holds a message.
