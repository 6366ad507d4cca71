# A one-copy mailbox does not notice that its disk has gone back to a snapshot

    Findings: K2
    Status: open
    Test: RollbackTest.soIsASnapshotOfTheWholeDisk (expected to fail)
    Found by: a model reading b664abbb

**How it shows.** Mail that was `held` since the snapshot is gone, and read mail comes again. `unbroken_since` stays, and nothing warns. A copy of the files is noticed.

**Cause.** The disk is bit for bit that of a machine which was switched off at the time of the snapshot, so no router can tell the two apart by itself.

| who else could know | what is wrong with that |
| --- | --- |
| Floodfills, by the address's last lease set | It lives for 24 s, and a rollback takes longer |
| A second witness outside the data directory | It goes back too with a virtual machine, and leaves a trace where its owner expects none |
| A reader that stays up, if each ack's reply gave the file's count of changes and `open` took it back | The one that is left to try. It is a new field in the socket and three libraries, and helps only if the reader outlives the rollback |

None was built.
