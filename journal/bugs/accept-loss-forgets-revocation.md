# After an accepted loss, a revoked token worked again

    Findings: new
    Status: fixed
    Test: GroupFolderTest.revocationsThatTheHostsHaveLostAreGivenAgain
    Found by: a model testing the operator's tools, at 48c9be0a

A token was revoked while one host was down, and the other two then lost their disks. `status` called it revoked, and the hosts stored its mail.

**Cause.** Only the folder still knew.

**Fix.** `accept-loss` gives the hosts the folder's revocations again, and so does `status` once they tell of a break. That costs one write for each revoked name.
