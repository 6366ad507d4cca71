# A repeated `mail-hosts replace` forgets the first key, which still works

    Findings: new
    Status: open
    Test: GroupFolderTest.cancellingLeavesNoKeyOfARepeatedReplacement
    Found by: a model testing operators' tools, at 63ac9f78

**How it shows.** After `replace 2` twice and `--cancel`, the first key file is still in the folder, and `status` does not name it. If it is started, it takes the healthy host's seat. No loss was shown.

**Cause.** `Seats` keeps one newcomer for each seat.

**No cure has been tried.** The newsroom refuses such a repeat, and mail hosts could too. With `--seized` the earlier file must be deleted.
