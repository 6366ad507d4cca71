# A move that the hosts refused left the mailbox offline

    Findings: new
    Status: fixed
    Test: HostedMailTest.aMoveThatIsRefusedLeavesOneCopyThatCanMoveLater
    Found by: a model testing stored mail, at bac96f4a

With a token that was revoked, or whose quota other mailboxes had used, no later `open` worked, and `held` mail could not be read.

**Cause.** The token was saved after a mere greeting, and a mailbox with a token had to finish its move first.

**Fix.** The hosts are first asked for room. If they refuse later all the same, the token is set aside and the file is used again. The file then lists its parcels, so that its next move erases at the hosts what has been acknowledged since.
Taking back what had moved lost: tombstones would make the next move lose that mail.

**What is left.** What had moved before such a late refusal uses the quota until the next move.
