# An empty mailbox moved to a revoked token, and then refused all mail

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.anEmptyMailboxDoesNotMoveToARevokedToken
    Found by: a model testing stored mail, at f14d457b

**Cause.** A move learns of a revocation by asking for room, and did not ask if it had no mail.

**Fix.** It always asks, which costs a round trip. An empty mailbox still moves to hosts that are only full, since it may be needed to read the mail there.
