# The resend of a message that the hosts had lost was confirmed, and not stored

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.aResendOfWhatTheHostsHaveLostIsStored
    Found by: a model testing stored mail, at ca6302b1

Two hosts lost their disks, with an unread keyed message. After `accept-loss` its sender sent it again, and got `stored`. It was never shown.

**Cause.** A run confirmed a repeat from its memory of the first copy, with no call to the hosts.

**Fix.** It first asks the hosts for that copy, and stores the resend unless two sign for it. Forgetting the keys at a break would not do, since an idle router has not heard of it.

**Cost.** A resend of unread mail takes a round trip. Storing it always was tried first, and [could fill the mailbox for good](resend-fills-the-mailbox.md).
