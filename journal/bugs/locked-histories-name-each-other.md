# Two locked chats showed who had written to whom

    Status: fixed
    Test: LockedFilesTest

**Found by** a model testing b664abbb, on real processes.

**How it showed.** After one text, both people's encrypted files had the same random number of 62 bits in the clear.

**Cause.** A random value that both ends hold was taken for a harmless counter. There were four kinds: the numbers of messages, the 32-bit tags of their ids, the ids of groups' invitations,
and the hashes of erased messages and ended invitations, which are the same for every member of a group.

**Cure.** Tags and invitations are encrypted as names are, and hashes are keyed. Numbers must keep their order for queries, so each gets a secret offset.
One offset for a file was the first idea. But then the difference between the numbers sent to someone and those received from them is still the same in both files, so each person and direction has its own. The test compares differences too.

The file is now of version 5. One that b664abbb encrypted is changed in one transaction at its next opening, and the old values are overwritten. The test has two such files.

**What it costs.** 48 bytes for each tag and invitation. b664abbb cannot open the file afterwards. Backups keep the old values.

**What remains.** The sizes and times of messages show, as the guide says. Whoever has two files can compare them, and a long conversation will match.
