# A `get` that had been stopped for a quarter of an hour gave up at once

    Status: fixed
    Test: ShareTest.aReceiverThatWasStoppedForLongerThanItsPatienceTriesAgain
    Found by: a model reading b664abbb. The test shows it

**How it showed.** After Ctrl-Z and `fg`, it said that the sender's share was not running, though it was.

**Cause.** Its patience counted from the last data, so its own stop used it up.

**Fix.** It counts from the first broken stream.

**Cost.** It waits up to a minute longer for a sender that has gone.
