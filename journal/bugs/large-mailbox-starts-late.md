# A large mailbox can take more than 45 s to come back

    Findings: new
    Status: fixed
    Test: HostedMailTest, MailboxesTest

**How it showed.** Found by the second reader of [the cure for keys that filled a mailbox](keys-fill-the-mailbox.md), on real processes. A file was filled by a script to near both default quotas: 33 million keys and 1.5 million messages, 3.7 GB. With the file out of the page cache, as after a reboot, the first receipt came 76 s after the router's start, twice. With it in the cache, 14 s. That breaks promise 4. Nothing is lost.

**Cause.** A mailbox goes online only after SQLite's check of the whole file. Keys are hashes, so the check visits their pages in random order: alone it took 66 s, where reading the file from start to end took 7.5 s. The check is older than that cure, which let the file grow to twice the size. Measuring the keys and [the first scrub](deleted-rows-stay-on-disk.md) add 3 to 6 s.

**What was done.** The file is read from start to end before the check. The same case then took 23 s and 13 s, on a busy machine. No unit test shows this, since it is a matter of the disk's speed.

**What remains.** The time still grows with the file. By calculation, a file of that size misses 45 s on a disk slower than about 120 MB/s, or with less free memory than its own size; there the extra pass only costs time. [Smaller mailboxes no longer wait for it](small-mailbox-waits-for-large.md), but larger ones do, and so does one that is opened meanwhile. Its first message starts a sweep of its keys, which holds up all of them.
A lower `--mail-quota-mib` bounds it. `aLargeMailboxTakesMailBeforeItsWholeFileHasBeenRead` is expected to fail.

**A cure that has not been built.** Going online before the check would write to a file that may be damaged, and could miss a key in a damaged page. New mail would have to wait in a second file until the check ends.
By reading, that file would need its own keys, quota, erasure and detection of copies, a merge that is safe against crashes and a full disk, and a place in every backup. Each is a new way to lose confirmed mail, where this bug loses none.
Checking later is not enough either: the count of the keys, their sweep and the first scrub each read most of the file on the mailboxes' one thread.

**Two more that were not built,** judged by reading.

- Keeping the pages' checksums on the disk would let a start trust its last check. They are known only after a commit, so they need a second file, and one more sync for each commit to outlast a power cut.
  Saving them only at an orderly stop would pass the test, and cure no crash.
- Checking only the pages that a transaction changes misses a free list that names a page in use.

Both would confirm mail into a file that the later check may condemn, and whose owner is then told to replace it with a backup. Today such a file confirms nothing.

## Settled

A mailbox [with hosts](../decisions/mailboxes-on-the-store.md) reads nothing before it takes mail: `aLargeMailboxTakesMailBeforeItsWholeFileHasBeenRead` passes there.

**With one copy the check is as long as it was,** and what has changed is the promise. The mailbox is published at once, and after 30 s tells its senders `mailbox_unavailable` until the check ends (`aMailboxThatIsSlowToLoadTellsItsSendersSo`). No other mailbox waits for it.
