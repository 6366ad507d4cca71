# `get` saved everything, and then reported a disk error

    Status: fixed
    Test: ShareTest.whatCannotBeTidiedUpChangesNoOutcome
    Found by: a model testing b664abbb

**How it showed.** On a disk in FUSE it exited with 1, listed no file, and advised running it again with a spent link.

**Cause.** The work folder was deleted while its lock was open. FUSE and NFS keep such a file under another name.

**Fix.** The lock is closed first, and a failure to tidy up changes no outcome.

**Cost.** None.
