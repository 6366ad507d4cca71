# A handler that raised `CancelledError` kept its place for ever

    Status: fixed
    Test: HandlersIT.aHandlerThatEndsWithoutAnErrorOrAResultFreesItsPlace
    Found by: a model testing b664abbb

A Python handler awaited a task that had been cancelled. Nothing was logged, and after 256 of them the bot answered nobody.

**The cause.** The responder caught `Exception`, which `CancelledError` is not, and freed the place only on the paths that it knew. In Node, a handler that threw a value with no text broke the report of its error in the same way.

**The cure.** A handler's place is freed when its future is done, however it ends. A cancellation that `on_request` did not make is an error like any other.

**The cost.** None.
