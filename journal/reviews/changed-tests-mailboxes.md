# Tests that changed when mailboxes moved to the store

Nobody but their author has checked these yet. [The decision](../decisions/mailboxes-on-the-store.md) has the design.

The stories that do not depend on where mail is kept moved from `MailStoreTest` to `MailStories`, and now run twice: with one copy (`MailStoreTest`), and on three hosts (`HostedMailTest`).
Every test that makes a mailbox now says `one_copy`. A full disk was a trigger in the file. The store takes a changed schema for damage, so it is now a connection that fails (`FullDisk`).
A frozen process was a count of readings of the clock, and is now a hook on the commit.

## Weaker, or changed in what they assert

| test | the change | why |
| --- | --- | --- |
| `aKeyWithAChecksumRaisesTheFilesVersion` | Dropped | Every new file has version 3, which `anEarlierProgramIsKeptFromAnUnconfirmedBatch` asserts |
| `aFullMailboxKeepsAPrefixAndTakesMoreOnceItIsRead` | Four batches, where there were two. A short message no longer gets in beside one that is too long | A batch is refused as a whole. The prefix is still asserted |
| `ifAStepFailsOnlyTheAcksOfEarlierStepsSucceed` | What is left must be no more than the acks that failed, with no gap. It had to be equal | Acks that are carried out together now fail together. One that succeeded is still always gone |
| `withNoRoomForKeys…`, `aFloodFromManyAddressesDoesNotUseUp…` | The keys are loaded after the restart, before the message | A message that comes sooner is stored, and left out when it is read |
| `keysExpireOnADiskWithLittleRoomForAJournal` | 4 records a transaction, not 4,000 rows, and the keys go after an ack | A record holds up to 1,000 of the flood's keys. Only a reader knows that no waiting message repeats one |
| `aKeyThatCouldNotExpireDoesNotSwallowANewMessage` | The old key stays because its message is unread | A key is in its message |
| `aFlippedBitInTheIndex…` | Two indexes. It no longer requires 100 cases to be mended | The store's check at the start refuses a file whose index is wrong, and the file must be left as it is. The old one mended it and stayed online; now that takes `salvage` |
| `anIndexThatIsDamagedAfterTheReading…` | The ack must fail as damage, and the other messages must be in the file | The same |
| `aFalseRecordOfAnUnconfirmedBatchDeletesNoMail` | The four old cases run against the conversion. The new record is refused by its checksum | |
| `aLateMessageThatCannotBeDeletedAtOnce…` | It no longer asserts that other mail is refused meanwhile. On hosts, its fault cuts voids as well as tombstones, since an undo now writes only voids | That kept a key from confirming a message that might go. Such a key is now never believed, which it asserts |
| `aTornCopyBesideTheOriginalWitnessIsNoticedOnce` | One tear, which is refused and then salvaged | A key is no longer in a table apart from its message |
| `aCopyOfARunningMailboxConfirmsNothingThatItLacks`, `…HasTheMailFromBeforeItBegan` | Torn at every page, and salvaged if refused. The second was expected to fail. The first no longer asserts the order of its three messages, which are of different streams | A salvage does not keep the order between streams: what it gave up comes last when it is sent again |
| `aMailboxThatWasFoundDamagedStaysOffline…` | The message is given up with `salvage`, and not with SQL | |
| `aBackupCanReplaceADamagedFileWhileTheRouterRuns` | It no longer grows the damaged file first, and waits for the mailbox to close, not for its descriptor | The store writes nothing to a file that it has found damaged at its start |
| `aMailboxOnAnOldDiskHasItsConfirmedMailOrStaysOffline`, `aLargeMailboxTakesMailBeforeItsWholeFileHasBeenRead` | On hosts. Both were expected to fail | With one copy the first cannot pass. For the second see `aMailboxThatIsSlowToLoadTellsItsSendersSo` |
| `aMailboxCanBeDeletedAsSoonAsAllItsMailIsAcknowledged` | It asks whether the mailbox is empty, which is what deleting waits for | The test's mailbox is made by hand, to give it a failing disk. `MailboxIT` deletes one |
| `otherMailboxesAreServedBetweenTheSteps` | The other mailbox must answer while a step is held up | Mailboxes no longer share a thread |
| `aReaderThatLeftDuringTheLoading…` and its two neighbours | The mailbox's own loading is held up, not another's | The same |
| `aReaderThatWaitsIsLetInWhenMailArrives` | The storage has answered first | `open` now waits for that |

Tests of files that earlier programs wrote (`aKeyThatAnEarlierVersionStored…`, `aWholeCopyKeepsTheKeysOfAnEarlierProgram`, the two on files without witnesses, `aTornCopyThatHadNoRoom…`, `aMessageThatACrashLeftInTheLog…`)
are in `OldMailTest`, on files that those programs really made.

## The checkers

[The router's](promise-checkers.md#what-has-changed-since-557cbaf4) lists its changed rules. Its hosts are relays that it had already, so no draw changes, but one: a host keeps its disk if another has lost its own and does not serve yet.
A run now also waits, within the same 60 s, until confirmed mail has been read (`all_read`). A second reader has checked that.
The audit and the siege use `one_copy`, and no rule of theirs has changed.
