# An ack from beyond a gap erased the resend of a letter that had expired unread

    Findings: new
    Status: fixed
    Test: DropStoriesTest.anAckFromBeyondAGapSparesTheResendOfWhatHasExpired
    Found by: MailSearchTest, seed 110435, at ca6302b1

A keyed letter was pinned for a reader that never took it, and expired. A later reader was shown the rest of its stream, and acknowledged that. The letter's `stored` resend was then erased.

**Cause.** A pin lets an ack name a message that is no longer stored. But readers are shown what follows an expired letter without it.

**Fix.** An ack names an expired letter only by its own `seq`.

**Cost.** A reader that was shown the letter, and acknowledges a later one only after it has expired, is shown the resend, as the socket's page says. The two acks are the same request, so the search's model now allows that too. So it does after the letter's own ack, once its key's 32 days are over (seed 120401).
Detaching the letter at each gap would spare some of those repeats, for a listing of the keys each time. It was not built, so [the repeat is open](late-ack-leaves-a-resend.md).
