# Old questions blocked a mailbox's bot, and late answers never came

    Status: fixed
    Test: BacklogIT, HandlersIT.questionsWhoseAnswersHaveNoReceiptHoldUpNoOthers, SendsAndRequestsIT.aRequestThatHasTimedOutLeavesItsStreamOpenForTheAnswer
    Found by: a model testing b664abbb

1,200 questions of an asker who had left each held one of the 256 places for 35 s, at every start, and new questions timed out. And of ten answers that came after their requests' timeouts, none reached an asker who was online.

**The causes.** A question kept its handler's place through all the tries of its answer. And `request` closed its stream at the timeout, while the router knew no other way to an asker without a drop.

**The cure.** An answer that waits takes no place, only [bytes](not-found-erases-a-question.md). A request's stream stays open after its timeout, among the last 1,024. The router now answers to `from` too.

**The cost.** Those streams' keepalives.
