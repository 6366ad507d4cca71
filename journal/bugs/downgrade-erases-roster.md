# After a downgrade the hosts erased their roster, and a tip was sealed to a removed journalist alone

    Findings: new
    Status: fixed
    Test: SalvageTest

**How it showed.** Found by the second reader of [the cure for a wrong key](wrong-key-erases-host.md), on real processes, twice. A roster of version 5 removed a journalist. Both hosts were started with a program that reads up to version 4, and then upgraded again.
The removed desk connected first, and gave them its old roster. The next tip was confirmed, and only that desk could open it. Without the downgrade the removal held.

**Cause.** A stored directory that did not parse was taken for damaged, whatever the reason, so the salvage left it out. Before there were salvages, such a host did not start.

**Fix.** A salvage gives up if it meets a directory that names this newsroom, has an unknown version, and cannot be read under any other number. The host does not start, and says that another version made the file. A flipped bit in the number alone is still mended.

**Cost.** None was measured. Only a program that has this cure refuses: the unreleased commits between the first salvage and this cure do not.

**Rerun.** With the cure applied to the program that reads up to version 4, both hosts refused to start, nothing was erased, and the next tip was sealed to the right journalist.

**Doubts.** The change of kind 7 was added without raising version 5. On real processes, the program at ecfcc2d8, which reads up to version 4, met such a roster as a source, as the administrator and as a host. Each time it said that another version had made it.
It refused the desk's folder as having a record of an unknown form. After the upgrade the folder's roster was unchanged, the tip was read, and the doubt held.
By reading, only the unreleased commits from 7f617190 up to 664a7232 read version 5 without kind 7. They lack this cure too, so a higher number would not have stopped them.

**Attacked.** Only read, and nothing was found.
