# Python's `request` erased an answer that came with its timeout

    Status: fixed
    Test: SendsAndRequestsIT
    Found by: a model testing b664abbb

With no fault, 27 of 2,619 answers with a receipt were erased and never shown, while `request` raised `timeout`.

**The cause.** The answer was acknowledged when it was read. If the timeout or a cancellation came in the same turn of the loop, the task never took the result.

**The cure.** `request` acknowledges after its wait, when nothing can keep it from returning. Its timeout no longer cancels the task: it competes with the answer for one future.
An answer that a cancellation overtakes goes back to the inbox, and its stream is lent meanwhile, so that no ack of a later message can cover it. Node's requests cannot be cancelled, and lost none.

**The cost.** None.
