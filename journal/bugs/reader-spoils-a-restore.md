# A reader that connected during a restore made a mailbox lose confirmed mail

    Findings: new
    Status: fixed
    Test: MailboxesTest, MailStoreTest, MailboxIT

**How it showed.** Found by a tester of the core, on real processes. The guide lets an offline mailbox be restored while its router runs: move the file away, and put a copy in its place. A reader that tried again between the two steps got a new, empty mailbox, which confirmed mail.
With `cp` the copy replaced that mail, and nobody was told. With `mv` the router kept the unlinked file, and blamed a full disk.

**Cause.** Opening was taken for consent to start empty, also after [the reader was told of that](empty-mailbox-tells-nobody.md). A copy was noticed only at an opening.

**Fix.** A mailbox whose file has gone while the router ran stays offline, until it is opened with a file in place. One that was offline at the start also looks again every 10 s. If its file was missing then, a reader can start it empty, and is told so.
And a change fails if the file's count of changes has gone back, so a copy that is written over an open file takes the mailbox offline, and is reported at the next opening.

`aReaderDoesNotStartAnEmptyMailboxWhileItsFileIsBeingRestored`, `aMailboxComesOnlineByItselfWhenItsFileIsBack` and `nothingIsConfirmedInACopyThatWasWrittenOverTheOpenFile` failed before.

**What failed.** The first cure kept every mailbox without its file offline, until a person consented. The audit showed that this breaks promise 4 after a restart on an empty disk, and that part was undone.

**Rerun.** The tester's script now passes, with `cp` and with `mv`.

**Cost.** To start a damaged mailbox empty, its router must be restarted.

**Attacked.** On real processes, a [slow copy](half-copied-mailbox-stays-offline.md) left the mailbox offline. And a backup that was written over a file which had started empty was not noticed, since it had counted more changes. Each change now compares the witness too, which `norInOneThatHasCountedMoreChanges` shows.
Of the tests that the cure changed, two are as they were again, and `aLostMailFileIsReported` asserts what it did.

Another reader reran the tester's script on the second cure, and it passes. They then restarted the router between the two steps, on real processes. Without a reader the copy came online by itself. With one the mailbox started empty, and the guide and `status` then say to stop the router first.
An operator who does not replaces the mail that it has confirmed since, as with any copy, and the reader is told so. But after `mv` the router still kept the unlinked file, refused all mail and blamed a full disk.
A file that SQLite finds moved now takes the mailbox offline, and the next opening finds the copy. `aCopyThatIsMovedOverTheOpenFileIsNotTakenForAFullDisk` failed before, and the same run now ends as it does with `cp`.
