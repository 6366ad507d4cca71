# A bot did not answer a follow-up that came through its drop

    Status: fixed
    Test: LibrariesIT.aBotAnswersAFollowUpThroughItsDropButTheBotThatAskedDoesNotAnswerBack
    Found by: a model testing 1c967a92c

An asker replied to a bot's answer, through its drop. The bot's handler ran, but nothing was sent, and the follow-up was erased.

**The cause** was the first cure of [bots that answer each other](bots-answer-each-other-for-ever.md): no message with `answers` was answered. Through a drop, every reply has that.

**The cure.** Only the side that began a conversation keeps silent. A message names the label that it answers, and the library's labels say which side they are on, so that holds across restarts, with nothing new on the wire.

**The cost.** A mailbox's reply to an answer that came on a new stream takes a new stream too.
