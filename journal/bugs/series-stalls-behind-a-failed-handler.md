# In Node, a sender's next stream waited after a handler had failed

    Status: fixed
    Test: HandlersIT.aSeriesGoesOnUnpromptedBehindAStreamWhoseHandlerHasFailed
    Found by: a model, reading for [another bug](ending-handler-picks-the-wrong-message.md). The test showed it

**How it showed.** A mailbox's handler threw an error, and that stream had more messages. The same sender's next stream was not served until any other message came. It was in no release.

**The cause.** The series was given back to the inbox, which woke its readers. But the loop that had done so was not yet asleep, and then slept.

**The cure.** It looks for streams before each turn. Python's event stays set, so it never had this. It costs nothing.
