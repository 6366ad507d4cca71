# At a start, a small mailbox waited for the check of a large one

    Findings: new
    Status: fixed
    Test: MailboxesTest

**How it showed.** Noted by the second reader who found that [a large mailbox starts late](large-mailbox-starts-late.md), and then shown by a developer on real processes. Beside a mailbox of 566 MB that was out of the page cache,
one with a single message came online when the large one did: after 10.9 and 3.7 s. With gigabytes on a slow disk, that breaks promise 4 for an address that holds next to nothing.

**Cause.** Mailboxes were loaded by name, on the one thread that also stores their mail.

**Fix.** Another thread loads them, the smallest first. A second request to open one waits for the first, so a file is no longer loaded twice at once. Each file is checked as before.

**An option that lost.** A thread for each mailbox would let several fill the disk at once, past the room that each leaves for deleting.

**Rerun.** On real processes the small one was online after 1.3 to 1.6 s, in six starts, and the large one after 3.8 to 6.2 s. Three of those runs were killed after 2 to 5 s, two while the large file was loading.
Each confirmed message was then shown once. With a page of the large file zeroed, that mailbox stayed offline, said so and confirmed nothing, and the small one took mail.
First receipts came after 4 to 9 s, and before after 7 and 12 s: this disk is too fast to tell them apart. `aSmallMailboxComesOnlineWhileALargeOneIsStillLoading` fails without the cure.

**Attacked** by a developer who had not written it, on real processes, beside a mailbox of 581 MB. Readers opened and left, and mailboxes were made and deleted, through 12 kills and stops, of which two came while the large one was loading.
All 371 confirmed messages were shown once. With the loading held up, two things broke, and are fixed:

- A reader that had left during the loading got the mailbox, and the three that had come after it got `in_use`. A connection is not read while it waits, so its end is not seen. The newest request now gets the mailbox.
- A plain `open` could take the name of a new mailbox that waited its turn. The mailbox was then refused with `no_capacity`, but left its file, which made that name a mailbox. The plain `open`, and `serve`, now get `in_use`.

`aReaderThatLeftDuringTheLoadingDoesNotKeepOutItsSuccessor` and `aMailboxThatWaitsToBeMadeKeepsItsName` fail without these cures. A rerun showed neither, and lost nothing in six more kills and stops, three of them during the loading.

**Cost.** One more thread. A stop may wait for each of the two in turn.

**What remains** is in [the large mailbox's own entry](large-mailbox-starts-late.md), which is open.

**Attacked again** by a second reader of those two cures. On real processes, [a later reader that leaves then kept out an earlier one](departed-reader-keeps-out-an-earlier.md), which is fixed. The cure for the name was only read, and nothing was found.
