# After `/forget`, a message that was read is called lost

    Status: fixed
    Test: ExpiredMailTest.norIsOneWhoseSenderWasForgotten

**Found by** a model that was attacking the cures of b664abbb's bugs, on real processes.

**How it shows.** Ben reads Ada's text, does not answer, and forgets her. When she writes again, over a month later, he is told that something has expired unread.

**Cause.** `/forget` erases which of her numbers have come, and [the check for losses](expired-message-leaves-no-gap.md) takes no record for a loss.

**What was weighed.** Keeping a record would keep a trace of someone who is forgotten. Saying nothing when there is no record would hide the loss of a stranger's first message, which is worse.

**Cure.** The file notes one bit: that `/forget` has ever been used. If it has, and nothing earlier is known of the sender, the reader is told that something is not here, and that they may have erased it.
The day of the last `/forget` would narrow that, but says more of the forgotten.

**What it costs.** Whoever has used `/forget`, or has a file from before version 6, gets those less certain words when a stranger's first message has expired.
