# A reader that connected during a restore made a mailbox lose confirmed mail

    Findings: new
    Status: fixed
    Test: MailboxesTest, MailStoreTest, MailboxIT

**How it showed.** Found by a tester of the core, on real processes. The guide lets an offline mailbox be restored while its router runs: move the file away, and put a copy in its place. A reader that tried again between the two steps got a new, empty mailbox, which confirmed mail.
With `cp` the copy replaced that mail, and nobody was told. With `mv` the router kept the unlinked file, and blamed a full disk.

**Cause.** Opening was taken for consent to start empty, also after [the reader was told of that](bug-empty-mailbox-tells-nobody.md). A copy was noticed only at an opening.

**Fix.** A mailbox whose file is missing stays offline, and looks again every 10 s, which also serves a disk that is mounted late. It starts empty only once the operator has made the file `NAME.db-start-empty`.
And a change fails if the file's count of changes has gone back, so a copy that is written over an open file takes the mailbox offline, and is reported at the next opening.

`aReaderDoesNotStartAnEmptyMailboxWhileItsFileIsBeingRestored`, `aMailboxComesOnlineByItselfWhenItsFileIsBack` and `nothingIsConfirmedInACopyThatWasWrittenOverTheOpenFile` failed before. The two tests of an empty start now give that consent first, and `aLostMailFileIsReported` waits for its report, which now comes from the disk's thread.

**Rerun.** The tester's script now passes, with `cp` and with `mv`.

**Cost.** A mailbox that has lost its file needs a person.
