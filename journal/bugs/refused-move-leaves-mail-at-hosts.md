# Mail that a refused move had copied came back after its mailbox was deleted

    Findings: new
    Status: fixed
    Test: HostedMailTest.aMoveThatIsRefusedLeavesOneCopyThatCanMoveLater
    Found by: a model testing the fixes to stored mail, at a055e468

[The way back from a refused move](refused-move-strands-mailbox.md) left the copied part at the hosts, and deleting the mailbox dropped the list of it. Hosts of bac96f4a also take any announcement, and the router no longer compared the file with the quota.

**Fix.** It compares them again. The emptied file is kept as `NAME.db-emptied`, and the next `open` with hosts erases what it lists. Until then that part still uses the token's quota: a tombstone for mail that is unread would make a later move lose it.
