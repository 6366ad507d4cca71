# Routers from one image counted as one, so a repeated ack erased the other's answer

    Findings: new
    Status: fixed
    Test: MailStories.anOldAckDoesNotNameALaterStreamWithItsLabel
    Found by: a model testing the fixes to stored mail, at 602fc367

**Cause.** A router's number came from its key file's inode and time of birth, which containers from one image share.

**A first fix** added the directory's path, and the machine's id and name. Clones that were alike in all of them still counted as one, and a renamed directory as another.

**Fix.** [No rule depends on the router](old-ack-names-a-reused-label.md) any more.
