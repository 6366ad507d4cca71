# Two bots could answer each other for ever

    Status: fixed
    Test: HandlersIT.anAnswerIsHandledButNotAnswered
    Found by: a model reading b664abbb

An answer whose `request` had timed out, or that answered a plain `send`, went to the handler, whose result was sent back. Two mailboxes that ran the guide's bot never stopped.

**The cause.** Nothing looked at `answers`.

**The cure** is the rule of automatic e-mail responders: an answer is not answered, by [the side that began the conversation](follow-up-is-erased-unanswered.md). The handler still gets it, and it is acknowledged, but the result is not sent, and that is logged.
Sparing the answers to `send` would have kept more programs as they were, and would have left the loop that one greeting between two bots starts.

**The cost.** A program that carried on a conversation by returning from its handler, in a conversation that it had begun itself, must call `message.reply`.
