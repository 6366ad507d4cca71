# An old copy of a newsroom's folder could not oust a seized host

    Findings: new
    Status: fixed
    Test: SpareFolderTest.anOldCopyOustsASeizedHostThatItHasNeverHeardOf
    Found by: a model testing the operator's tools, at 48c9be0a

`replace-host --seized` and `publish` succeeded, and said that the new host had caught up before it was started. The seized one kept its seat.

The cause and the fix are those of [old-folder-keeps-seized-host](old-folder-keeps-seized-host.md). Besides, a newcomer was known by its number, which another seat's host shared. It is now known by its seating.
