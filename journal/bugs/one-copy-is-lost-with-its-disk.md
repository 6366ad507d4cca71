# A mailbox with one copy loses its mail with its disk

    Findings: K1
    Status: open
    Test: MailStoreTest.anOldDiskHasAllThatWasHeld
    Found by: a model reading the code, at bac96f4a

On an old or empty disk it lacks what it has `held` since, and repeats what was read. Each mailbox from before there were hosts is such a one.

**What was tried.** [A mirror was built and measured](mailbox-one-copy.md), and that entry shows that no state on one disk can do it. The cure is a second place, which is `hosts`. An upgrade cannot choose that, since it needs a token from an operator whom the owner trusts. A warning would not be a fix, and was not added.

**A second model reading it, at eb417c2d,** agrees that no fix is left. The message is on no other disk, so only a second holder can save it. A mailbox has one as soon as its owner names hosts, and a new one must choose.
The two ways to force that on an old one are worse. To refuse its mail until it has hosts breaks promise 4. To have senders keep what was only `held` leaves evidence on a source's machine, and fails once the source is gone.
