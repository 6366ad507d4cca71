# One `not_found` erased a stored question unanswered

    Status: fixed
    Test: HandlersIT
    Found by: a model reading b664abbb

A mailbox's `on_request`, in both libraries, acknowledged a question as soon as its answer failed with `not_found`. That means only that the floodfills which were asked had no record, and real runs have had it for an address that was online.

**The cause.** The libraries took a lookup's silence for proof that the asker had gone, because they had no other way to be rid of such a question.

**The cure.** No failure erases. The answer is kept, and tried after 0, 5 and 30 s, and then ever more rarely. A question is erased unanswered only when it is 30 days old, which is as long as a drop keeps one, and four tries in a row have failed, the last for a reason other than the bot's own router.
The socket's `message` now has `age`, so that this counts across the bot's restarts. An answer that waits takes no handler's place, and does not hold up its stream's next handler.

**The cost.** The questions of askers who have gone stay for 30 days, and are handled again at each connection. Each such stream costs about 35 tries if the bot stays up.
