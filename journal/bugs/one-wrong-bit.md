# One wrong bit locked a whole desk, and a damaged backup was accepted

    Findings: J1
    Status: fixed
    Test: DeskRecoveryTest

`Vault.forEach` failed at the first record that did not decrypt, and opening a desk reads every letter and label. `ZipFile` compares no
checksums, so `desk restore` made a damaged desk, and said that all was well.

A damaged record is now counted, left in the file, and taken to be absent. The desk warns for as long as one is there. A damaged letter is
fetched again if the hosts still have it, and until then no file is tidied away that may be its own. The profile is the exception, since it
has the journalist's key; a backup now makes up for that in full. Damage to SQLite's own pages
[is now mended](damaged-page-locks-desk.md).

`desk restore` compares each checksum, and both copies of each name. It reads the backup twice for that.

Both of the review's cases were run again with the real commands, and passed.

**Attacked.** Two holes were found and mended, each with a test. Deleting a thread left a damaged letter's words, and the letter itself, most of which
can still be decrypted. Both are now erased. The hosts' copy is still fetched, since its tombstone could not be read. And one wrong bit in
SQLite's index hid a letter with no warning, after which its files were tidied away. Each unlock now checks SQLite's structures, which costs one
more reading of the file; the desk then warns and keeps its files, and a backup brings the letter back. A thread whose every letter is damaged cannot be listed or deleted.

**Attacked.** A later reader only read it. A damaged letter is erased only with its own thread, and a failed check of the index keeps files and erases none. I found no loss.
