# A network file that could not be saved was never saved

    Status: fixed
    Test: MirrorTest.aFileThatCouldNotBeStoredIsOfferedUntilItIs
    Found by: a model reading b664abbb

**How it showed.** After one failure of the disk, the next start had the older edition, and trusted keepers that the newer had replaced.

**Cause.** The file counted as stored once it had been handed to the disk.

**Fix.** It counts once the disk has taken it. A router tries again every ten seconds, and a desk when it closes.

**Cost.** None.
