# A router whose start had failed could go on writing, without its lock

    Findings: new
    Status: fixed
    Test: RoleTest

**How it showed.** Found by the whole check on a busy machine. `aMailboxKeepsItsPlaceWhileItIsLoaded` could not delete its folder, since a file had appeared there after the start had failed.

**Cause.** Mailboxes are loaded on a thread of their own. Only a router that had started waited for it before giving up the data directory's lock.

**Fix.** That thread is now ended with the router's other parts, on both paths. `aStartThatFailsLeavesNoThreadWritingMail` failed before.

**Cost.** A failed start can take 2 s longer.
