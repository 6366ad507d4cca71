# A mailbox kept a message that it had stored too late, if it was killed before the undo

    Findings: new
    Status: fixed
    Test: MailStoreTest

**How it showed.** Found by a tester of the router, on real processes. The disk hung in a sync for 65 s, and the router was killed just after that sync, before it had deleted the batch again. After the restart the message was shown, once, although it was stored after its 60 s: two runs of two.
The sender was told `unknown`, which was true.

**Cause.** On the disk, a batch whose sync had ended late looked like one that had been confirmed.

**A wrong guess.** It was argued that no cure exists, since the last write before a receipt can always be the one that hangs. A second reader saw that this write need not be the one that stores the message.

**Fix.** A batch is committed in two phases. The first stores it, with a record of its ids and keys. If there is then time left, the second deletes the record, and the receipts follow. A start deletes a batch that still has its record, with its keys.
If the second phase ends late, the batch is deleted as before. A kill at that moment keeps it, but it was on the disk in time, like any message whose receipt is lost.

A mistake here would lose confirmed mail, so mail is deleted only if the file's header and the record both say so, and the record names the newest messages.

**An option that lost.** The witness's rename could be the second phase, at no cost. But a witness is also behind after a backup made of hard links is put back, and confirmed mail would then be deleted.

**Tests.** `norIsItShownAfterACrash` and `aCrashBetweenThePhasesTakesBackThatBatchWithItsKeysAndNoOther` fail without the cure. `anUndoThatIsCutShort…` used to expect the rest of a late batch to be shown after a restart. It now looks for that prefix and its keys in the file, and expects none to be shown.

**Rerun.** The tester's case showed nothing late, with the kill at four places. A process that stored one batch was also killed, or given an I/O error, at each of its writes and syncs in turn: 232 runs. No confirmed message was lost, none was stored twice, and none that was late was shown.

**Cost.**

- Two commits for each batch. On a busy machine's real disk, the store alone took a median of 11 ms for one message, where it took 3.7, and 20 ms for a hundred, where it took 17 (three runs each, alternately, of 400 batches).
- Between the phases, 256 is added to the file's version. So after a crash there, earlier programs refuse the file until this one has opened it. They would confirm the batch by its keys, and this one would later delete it.

[An error in place of the kill](late-batch-outlives-an-error.md) was fixed earlier.

**Attacked** by a second reader, on real processes. Three mailboxes on ext4 images took the load of `verify/powercut`. They had 65 power cuts, 51 more kills at a drawn write or sync, and I/O errors. Of those stops, 29 fell between the phases, and six were followed by a kill during the next start.
The files began under the earlier program, which was run again 40 times: it refused the 14 that had an unconfirmed batch, and used the others. Of 92,770 confirmed messages, none was lost or stored twice.
Four copies of a router that was paused between the phases had all that had been confirmed before. The tester's case showed nothing late. Torn copies and full disks were only read. Nothing was found.

The changed test no longer covered an undo that is cut short and leaves no record, as one after a late second phase does. `ifThatUndoIsCutShortWhatIsLeftHasNoGapAndHasItsKeys` now makes the old assertion for that case.
