# Acknowledged mail and deleted records stayed in the database file

    Findings: new
    Status: fixed
    Test: ErasureTest, MailStoreTest

**How it showed.** Found by a tester of the core, on real processes, with no fault. 600 small messages waited in a mailbox and were acknowledged one by one. In 6 of 8 trials, one to five were still in `NAME.db` afterwards, in part or whole. The developer of the cure then found the same in a desk's vault (2 whole records of 2,400, which the passphrase would open, and 5 tags) and in a host's table of bodies (one id).

**Cause.** `PRAGMA secure_delete` zeroes the row that is deleted. But when SQLite rebalances a b-tree, it leaves the old bytes of the rows that it moved in a page's unallocated space. There is a second way, found by reading: SQLite does not journal a free page that it takes, so a rollback leaves the new rows there, and a message that is sent again and acknowledged keeps that copy.

**Fix.** `Scrubber`, for mailboxes, desks and hosts. After a deletion it takes SQLite's write lock, zeroes the unallocated space and the free pages, syncs, and empties SQLite's cache. It visits the pages that have changed, which it learns from the journal and the free list. At opening it visits all, which cleans older files. It writes only bytes that SQLite never reads, and leaves alone a page whose header contradicts itself, and the free pages of a damaged file. It writes without a journal, so it assumes, as SQLite does by default, that a power cut during a write harms no bytes outside that write.

**Options that lost.** Padding each row into overflow pages costs 4 KiB a row. A key for each row in a fixed slot needs new formats and a conversion, which a full disk could not do. Both miss the indexes. `VACUUM` rewrites the whole file at each deletion.

**Cost.** No format changes. A deletion takes one more sync: in a vault, 2.2 ms where it took 1.7 (real, four runs of 600 each). Opening reads the whole file once. The code depends on SQLite's published file format. If another program turns on auto-vacuum in a mailbox's file, `ack` deletes but reports a failure, and such a desk's or host's file is not scrubbed, which its log says.

**Attacked.** On real processes, the scrub harmed no mail. Three mailboxes, with pages of 512, 4,096 and 65,536 bytes, went through 18 power cuts and 6 kills, each with acknowledgements on their way. Some messages imitated b-tree pages, and `sqlite3` checked the live files 267 times. Of 14,808 confirmed messages none was lost or damaged, and none of the 12,897 acknowledged ones was left in a file. With syncing disabled, one cut failed the check. The cuts shut an ext4 image down, so no block was half written, and they were not aimed at the scrub itself. These held too: the first case, a full disk, a rollback forced by an outside reader, and 6 cuts of two hosts, though with only 2 deletions. Locks, damaged headers and replaced files were only read.
It missed [a file behind a symbolic link](journal-of-a-linked-file.md), and desks and hosts [overwrote a journal that was not theirs](another-programs-journal-overwritten.md). They also hid a failed scrub, and now log it. The first scrub of 3.7 GB takes 1.4 to 4 s, [a small part of a slow start](large-mailbox-starts-late.md).
