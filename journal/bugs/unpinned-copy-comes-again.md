# A keyed message that was shown while the hosts were full could come again after its ack

    Findings: C5
    Status: fixed
    Test: DropStoriesTest.aMessageThatWasShownAtFullHostsDoesNotComeAgainAsItsResend, MailboxStoriesTest.hostsThatRefusePinsCanBeEmptied
    Found by: a model reading its own change to 9300dcf1, and MailSearchTest, seed 100232, at ca6302b1

Hosts refuse pins when they have under 1 MiB left, or a revoked token has used its slack. Keyed mail is then shown without one. Another run could choose its resend, and detach the first. An ack that only passed over the first then spared both, and the resend was shown.

**A wrong guess.** It was thought that either full hosts could never be emptied, or an ack must name a copy that its reader may not have seen. But only an ack that *passes over* a copy is in doubt.

**Fix.** A copy without a pin is shown, and nothing behind any copy of that message is, until it is pinned or acknowledged. Nothing is detached for its sake either. So its ack has its own `seq`, and names it at any router.

**Cost.** While hosts refuse pins, a stream gives one keyed message for each ack, about every three seconds. A reader that acknowledges only whole files [waits until the hosts have room](full-hosts-jam-the-chat.md).
