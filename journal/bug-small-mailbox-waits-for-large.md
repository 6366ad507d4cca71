# At a start, a small mailbox waited for the check of a large one

    Findings: new
    Status: fixed
    Test: MailboxesTest

**How it showed.** Noted by the second reader who found that [a large mailbox starts late](bug-large-mailbox-starts-late.md), and then shown by a developer on real processes. Beside a mailbox of 566 MB that was out of the page cache,
one with a single message came online when the large one did: after 10.9 and 3.7 s. With gigabytes on a slow disk, that breaks promise 4 for an address that holds next to nothing.

**Cause.** Mailboxes were loaded by name, on the one thread that also stores their mail.

**Fix.** Another thread loads them, the smallest first. A second request to open one waits for the first, so a file is no longer loaded twice at once. Each file is checked as before.

**An option that lost.** A thread for each mailbox would let several fill the disk at once, past the room that each leaves for deleting.

**Rerun.** On real processes the small one was online after 1.3 to 1.6 s, in six starts, and the large one after 3.8 to 6.2 s. Three of those runs were killed after 2 to 5 s, two while the large file was loading.
Each confirmed message was then shown once. With a page of the large file zeroed, that mailbox stayed offline, said so and confirmed nothing, and the small one took mail.
First receipts came after 4 to 9 s, and before after 7 and 12 s: this disk is too fast to tell them apart. `aSmallMailboxComesOnlineWhileALargeOneIsStillLoading` fails without the cure.

**Cost.** One more thread. A stop may wait for each of the two in turn.

**What remains** is in [the large mailbox's own entry](bug-large-mailbox-starts-late.md), which is open.
