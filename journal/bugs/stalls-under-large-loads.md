# A large database or very many streams cause stalls

    Findings: K45
    Status: open
    Test: DamagedFullHostTest.andIfItHasRoomForOnlyOne (expected to fail); OutputQueueTest, for what is cured
    Found by: a model reading the documents and the journal, at bac96f4a

None loses anything or gives a wrong answer. Only the third has a test, since the others need gigabytes or a clock. The cures in the table were weighed by reading, and none of those was built.

| stall | why it stays, and what to try |
| --- | --- |
| The daily check holds one host for 10 s at 5 GiB. [Hosts now take turns](hosts-check-at-the-same-time.md) | SQLite's check cannot be resumed, and one table holds nearly all. On a second connection it would still block commits, since the file has a rollback journal. Queries in steps can check the indexes, but not the list of free pages. Try those, with `integrity_check(sqlite_schema)` for that list. Neither sees a page that is both free and in use |
| After a power cut, nothing is confirmed until two hosts have read their files | [A damaged index may hide mail](large-host-starts-late.md). Try taking new records before vouching for reads |
| A damaged host with no room for a second copy stays "starting" | Mending in place could destroy the only copy. Try discarding the file once the other two vouch for all. That gives up a tip which only this host has, and the salvage that a second fault would need |
| A full collection stops a router with 100,000 streams for 2.6 s | Try a concurrent collector for large heaps |

**Cured: stuck readers.** Fourteen that each left a message of 1 MiB half read made all other long messages fail with `peer_full`, and for good, since a line that is begun was never pushed out.
A connection that has read nothing for 10 s now makes way for any that is reading. Its begun line ends as `withdrawn`, and that stream fails with `peer_full`.
A mailbox's line now names its event last too, so it can be withdrawn, and its message is shown again (`andFourteenReadersOfMailboxes`).
On real processes with a heap of 448 MiB, a fifteenth application's message failed before, and is now delivered.
The old test's readers had had no time to read, so it could not tell stuck ones from busy ones. Its replacement has them stop in mid-line.
