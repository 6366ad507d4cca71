# Without hard links, one failed sync left a replaced database in free blocks

    Findings: new
    Status: fixed
    Test: DatabaseTest

**How it showed.** Found by the second reader of [the salvage without hard links](killed-salvage-without-links.md), on a real desk whose `link` was refused. The sync of the mark gave one I/O error. The salvage succeeded, and the old file was never overwritten.
An error at any other sync left zeros. No tip was lost.

**Cause.** The overwriting before the rename gives up at the first error, so that a failing disk can still be mended. It had taken the place of the one after the rename.

**Fix.** The old file is overwritten after the rename too, as on other disks. `withoutHardLinksTheOldFileIsOverwrittenEvenIfItsMarkCannotBeSynced` fails without that, and the reader's script now finds zeros.

**Cost.** On such a disk a salvage writes the zeros twice.
