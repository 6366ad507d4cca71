# After `/forget`, a message that was read is called lost

    Status: open
    Test: ExpiredMailTest.norIsOneWhoseSenderWasForgotten (expected to fail)

**Found by** a model that was attacking the cures of b664abbb's bugs, on real processes.

**How it shows.** Ben reads Ada's text, does not answer, and forgets her. When she writes again, over a month later, he is told that something has expired unread.

**Cause.** `/forget` erases which of her numbers have come, and [the check for losses](expired-message-leaves-no-gap.md) takes no record for a loss.

**What was weighed.** Keeping a record would keep a trace of someone who is forgotten. Saying nothing when there is no record would hide the loss of a stranger's first message, which is worse.
Left to try: keep only the day of the last `/forget`, and say "may have" of what was stored before it.
