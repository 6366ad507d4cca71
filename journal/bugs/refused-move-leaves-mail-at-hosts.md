# Mail that a refused move had copied came back after its mailbox was deleted

    Findings: new
    Status: fixed
    Test: HostedMailTest.aMoveThatIsRefusedLeavesOneCopyThatCanMoveLater
    Found by: a model testing the fixes to stored mail, at a055e468

[The way back from a refused move](refused-move-strands-mailbox.md) left the copied part at the hosts, and deleting the mailbox dropped the list of it. Hosts of bac96f4a also take any announcement, and the router no longer compared the file with the quota.

**Fix.** It compares them again. The emptied file is kept as `NAME.db-emptied`, and the next `open` with hosts erases what it lists.

**The copied part went on using the token's quota,** since a tombstone for unread mail would have made a later move lose it. Now the hosts count the moves that were taken back, and each later one has other positions and fingerprints. So the part is erased at once, and even a backup of the file can move later.
It stays if the hosts can write nothing, or if another file's move had ended there, since it may then be that one's mail.
