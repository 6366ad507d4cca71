# `get` refused a disk that reports no size

    Status: fixed
    Test: ShareIT.aDiskThatReportsNoSizeTakesTheFiles
    Found by: a model testing b664abbb

**How it showed.** On a ramfs it said that 0 bytes were free, after the link had been claimed.

**Cause.** It believed the free space of a disk whose total is 0.

**Fix.** It skips the check there.

**Cost.** None.
