# A backup could not open a tip that had waited for over 456 days

    Status: fixed
    Test: OverdueTipTest.soDoesABackupFromBeforeItsKeyWasMade

**Found by** a model reading b664abbb. The test showed it, at 600 and at 3,000 days.

**Cause.** A restored desk steps its chain of keys up to today, but kept only those of the last 456 days. That was the longest for which a desk keeps a key. Hosts keep a tip that nobody has fetched without any limit.

**Cure.** It keeps those of ten years. There has to be a limit, since the chain of a desk that has never checked begins in 1970.

**What it costs.** A new desk makes 523 keys at its first check, and erases them at its end, now in one transaction.
