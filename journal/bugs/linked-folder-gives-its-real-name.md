# A folder that was shared through a link was sent under its real name

    Status: fixed
    Test: SharedPathsTest.aLinkedFolderIsCalledWhatItsOwnerTyped
    Found by: a model testing b664abbb

**How it showed.** `share papers --keep-names` sent the name of the folder that `papers` led to.

**Cause.** The name was taken from the real path.

**Fix.** The real path is walked, and the typed one gives the name.

**Cost.** None.
