# A backup that the hosts refused took a mailbox away from them

    Findings: new
    Status: fixed
    Test: HostedMailTest.aBackupThatIsRefusedLeavesAMailboxWithItsHosts
    Found by: a model testing the fixes to stored mail, at ea8e2c4c

[The way back from a refused move](refused-move-strands-mailbox.md) was also taken when an old file was put into a mailbox that had hosts already. Its `stored` mail was then not shown, and an unpublished address was published.

**Fix.** Only a mailbox that had one copy goes back to that. A refused backup is set aside, and the log says where.
