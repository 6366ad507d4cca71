# A site whose key file was missing silently got a new address

    Findings: new
    Status: fixed
    Test: DataDirectoryTest

**How it showed.** Suspected by a tester, and then reproduced on real processes by the developer of the connectors. With `destinations/site.key` gone, `serve` succeeded under another address. That broke R17.

**Cause.** Only a mailbox left a trace by which a lost key could be told from a new name.

**Fix.** Each name that is used gets an empty file in `used-names/`, which survives the loss of the keys' folder too. A name with that mark and no key is refused with `storage`. `keys import` brings it back, and `keys delete` gives the address up.

**Cost.** A router whose `[serve]` names such a site does not start, as with a damaged key. Whoever removes a key by hand leaves its name on the disk until `keys delete`. Older keys get their mark at their next use, and a wholly empty data directory is a first start.

**Rerun.** On real processes, `serve` is refused and names the file.

**Attacked.** A second reader damaged, moved, deleted and imported keys under a real router. A used name was refused until `keys delete`. [An imported name had no mark, and the advice on a damaged key had become untrue](imported-key-lost-unnoticed.md). Both are mended.
