# Without hard links, a kill right after a salvage left the old database in free blocks

    Findings: new
    Status: fixed
    Test: DatabaseTest

On a disk without hard links, such as FAT or exFAT, a damaged database was never overwritten if the program was killed just after a mended one took its place. What was deleted later could then outlast that in free blocks. No tip was lost.

**How it showed.** Noted with [the cure for other disks](kill-leaves-replaced-database.md), and shown by a later reader on a real desk whose `link` was refused, 2 times of 2.

**Cause.** That cure gives the old file a second name. Without one, only an open channel led to it after the rename.

**Fix.** Where the link is refused, the old file is overwritten before the rename. The mended one waits as `NAME.scratch-mended`, whole and synced. Then a mark is written over the old one's first 16 bytes, and synced. That is the commit point.
An opening or a salvage that finds the mark finishes the work. Without the mark, the file under the name counts, so a backup that was put there meanwhile is kept. The mended copy is erased only once that file has opened, or has been mended itself.

**An option that lost.** The old file could be renamed away first. A kill would then leave no database under its name, which a host takes for an empty disk.

**Tests.** `soItIsOnADiskThatRefusesHardLinks` fails without the cure. Its helper now kills at the rename onto the database's name, since that is no longer the only one. Others kill before each step.

**Rerun.** A real desk whose `link` was refused was killed at each of the two renames. After the next command its tip was there, and the old file was zeros. No real FAT disk was tried.

**Cost.** After such a kill, an earlier program finds the database damaged, with nothing in it to save. It leaves the mended copy alone, and this program must be run. The folder must be copied whole until then.

**Attacked** by a second reader. A real desk whose `link` was refused was killed, or given an I/O error, at both renames and at ten syncs. A real host was killed at the last rename. Nothing was lost, also when the earlier program had been run in between.
Two faults were found, and are fixed: [a failed sync of the mark](failed-mark-leaves-old-database.md), and [a desk with only its mended vault](mended-vault-taken-for-no-desk.md). The changed helper of the tests is as strict as before. No real FAT disk was tried.
