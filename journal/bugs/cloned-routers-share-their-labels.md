# Routers from one image counted as one, so a repeated ack erased the other's answer

    Findings: new
    Status: fixed
    Test: HostedMailTest.aCloneOfADataDirectoryWithTheSameInodesIsAnotherRouter
    Found by: a model testing the fixes to stored mail, at 602fc367

**Cause.** A router's number came from its key file's inode and time of birth, which containers from one image share.

**Fix.** It also comes from the directory's path, and the machine's id and name. A change of those costs only a label of the router's, for a stream whose label was used twice.
Clones that are alike in all of them still count as [one router](old-ack-names-a-reused-label.md). A list of its own writers on each router's disk would tell those apart, and was not built.

A tester has shown that cost by renaming the directory: the answer came under a label of the router's, and the old ack got `bad_request`.
