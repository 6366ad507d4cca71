# Without hard links, a kill right after a salvage leaves the old database in free blocks

    Findings: new
    Status: open
    Test: DatabaseTest

On a disk without hard links, such as FAT or exFAT, a damaged database may never be overwritten, if the program is killed just after a mended one took its place. What is deleted later can then outlast that in free blocks. No tip is lost.

**How it showed.** Noted with [the cure for other disks](bug-kill-leaves-replaced-database.md), and shown by a later reader on a real desk whose `link` was refused, 2 times of 2. With the link allowed, the same kill left zeros. No real FAT disk was tried. `soItIsOnADiskThatRefusesHardLinks` shows it.

**Cause.** That cure gives the old file a second name. Without one, only an open channel leads to it after the rename.

**An option that was not built.** The old file could be renamed away first. A kill between the two renames would then leave no database under its name. A host takes that for an empty disk, and a desk's folder for one without a desk.
Each of them, and earlier versions too, would have to know the state, or tips could be lost. That risk is worse than the bug.
