# One .DS_Store stopped the share of its folder

    Status: fixed
    Test: SharedPathsTest.whatAFileManagerHidesIsLeftOutAtAnyDepthAndItsOwnerIsTold
    Found by: a model testing b664abbb

**How it showed.** The sender was told to open that file and export a new copy.

**Cause.** As in [shared-folder-names-its-sender](shared-folder-names-its-sender.md).

**Fix.** The same.

**Cost.** None.
