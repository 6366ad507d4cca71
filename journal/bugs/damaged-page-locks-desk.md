# One flipped bit in SQLite's own structures locked a desk, or hid intact letters

    Findings: new
    Status: fixed
    Test: DamagedVaultTest

**How it showed.** Found by the developer of [the cure for a host's damaged ids](damaged-id-erases-sound-mail.md), in a unit test that flips a bit in each byte of a small vault. With the bit in a page's header, a row's number, the schema or the file's header, the desk did not open, or lacked letters that were intact.
The hosts may have erased those long ago.

**Cause.** An unlock mended only an index that was at odds with sound pages. With any other damage it failed, or went on writing to the damaged file.

**Fix.** As for hosts. `VaultSalvage` fills a new vault with each record that opens, under the tag in its row or the one in the index. A record that does not open is kept, and one that has vanished leaves a blank, so the desk goes on warning and keeps its files.
It replaces the rebuilding of the index. A write to a page that is damaged while the desk is open fails, until the next unlock has mended it.

**Cost.** It needs free space for a copy of the vault, without the files. With less, the desk shows what SQLite can read, and changes nothing. If neither the index nor the table can be counted, as with a damaged schema, it cannot be known that nothing was lost, and the warning stays.
A bit in the file's version number makes it pass for another version's, and it is left as it is. One in the wrapped key or the profile [still needs a backup](one-wrong-bit.md).

**Attacked.** On real processes, with a bit flipped in the index, the salvage was killed at each sync and at its rename, and failed at each sync and at two writes. The next unlock showed both letters each time.
With too little room the desk erased a letter, and one failed read left a lasting warning: [both are fixed](failed-salvage-spreads-damage.md). Power cuts were only considered by reading.
