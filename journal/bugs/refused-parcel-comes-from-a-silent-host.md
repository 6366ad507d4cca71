# A message that two full hosts had refused could appear long after it had failed

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.whatTwoFullHostsHaveRefusedDoesNotAppearFromTheSilentThird, aFloodAtFullHostsLeavesFewVoidsWhileOneIsDown
    Found by: a model reading the fixes to stored mail, at 602fc367

The third host stored it, and was not heard. Minutes later it gave the parcel to the others, and a reader was shown it. Its sender had been told `unknown`, and nothing was lost.

**Cause.** Two refusals were taken for "nothing written", so that a flood at a full mailbox would not leave a void for each message.

**Fix.** That takes three. Otherwise the parcel is made void, and mail of half its length or more is then written only after the hosts have said that they have room.

**Cost.** A round trip for the first mail after that. While a host is silent at a full mailbox, a short message can be refused with a long one of the same batch.
