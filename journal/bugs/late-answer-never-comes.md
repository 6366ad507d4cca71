# A mailbox bot's late answer never came

    Status: fixed
    Test: SendsAndRequestsIT.aRequestThatHasTimedOutLeavesItsStreamOpenForTheAnswer
    Found by: a model testing b664abbb

**How it showed.** None of ten answers that came after their requests' timeouts reached an asker who was online.

**Cause.** As in [old-questions-block-a-mailbox-bot](old-questions-block-a-mailbox-bot.md).

**Fix.** The same.

**Cost.** As there.
