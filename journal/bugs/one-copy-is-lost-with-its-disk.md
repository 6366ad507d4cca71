# A mailbox with one copy loses its mail with its disk

    Findings: K1
    Status: open
    Test: MailStoreTest.anOldDiskHasAllThatWasHeld
    Found by: a model reading the code, at bac96f4a

On an old or empty disk it lacks what it has `held` since, and repeats what was read. Each mailbox from before there were hosts is such a one.

**What was tried.** [A mirror was built and measured](mailbox-one-copy.md), and that entry shows that no state on one disk can do it. The cure is a second place, which is `hosts`. An upgrade cannot choose that, since it needs a token from an operator whom the owner trusts. A warning would not be a fix, and was not added.
