# Tests that changed with drops

| test | change | why |
| --- | --- | --- |
| `WatchTest`, of a record that is too long to push | It expects the record among `omitted`, where it expected `mayHaveMissed` | The news now names the record, so that a reader scans from there and not from its last poll |
| `LabelledStreamsTest`, `MailboxBindingTest`, `MailboxesTest`, the fixture `Mail` | New arguments | No assertion changed |
| `DropSearchTest`, which is new | Its first draft allowed a run to skip messages only before a stream's first that it shows. Seed 2 failed. It now allows a skip anywhere, but only of messages that an earlier run's application had acknowledged | That ack had reached one host and was never answered. It may take effect at any moment, since hosts copy it and erase the letter. No message that was not acknowledged may be skipped, as before |
| `WatchTest.aBurstComesOnceAndInOrder` | It counts the records that are only named too | A watch gave 12 KiB a round trip, and so fell minutes behind a busy drop. It now names what it has no room for. Each must still come once and in order |
