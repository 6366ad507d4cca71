# A backup of the folder could not oust a seized host

    Findings: new
    Status: fixed
    Test: GroupFolderTest
    Found by: a model testing the operator's tools, at bac96f4a

The folder was restored from a backup that was older than two replacements of seat 2. `mail-hosts replace 2 --seized` and `status` both succeeded. But the seized host kept its seat, and the new one was told to erase its disk.

**Cause.** A seating's number was both its name and its rank, and came from the folder alone. No command compared what it had signed with what the hosts showed.

**Fix.** A seating has a rank, which is the time of signing. `status` and `publish` fail while a key of the folder is outranked. Only a host that the others copy from is ever told to erase its disk. See [the decision](../decisions/who-holds-a-seat.md).

**Cost.** Eight bytes in each new seating, which bac96f4a cannot read.
