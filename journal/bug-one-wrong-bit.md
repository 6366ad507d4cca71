# One wrong bit locked a whole desk, and a damaged backup was accepted

    Findings: J1
    Status: fixed
    Test: DeskRecoveryTest

`Vault.forEach` failed at the first record that did not decrypt, and opening a desk reads every letter and label. `ZipFile` compares no
checksums, so `desk restore` made a damaged desk, and said that all was well.

A damaged record is now counted, left in the file, and taken to be absent. The desk warns for as long as one is there. A damaged letter is
fetched again if the hosts still have it, and until then no file is tidied away that may be its own. The profile is the exception, since it
has the journalist's key; a backup now makes up for that in full. Damage to SQLite's own pages, and not to a record, can still need a
backup.

`desk restore` compares each checksum, and both copies of each name. It reads the backup twice for that.

Both of the review's cases were run again with the real commands, and passed. Deleting a thread does not yet erase a damaged letter of it,
or that letter's words in the index, until the letter has been fetched again.
