# A deletion was called erased though its scrub had failed

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest, PageFileTest

**How it showed.** Found by a reader of [the cure for deleted rows](deleted-rows-stay-on-disk.md), by reading. Both cases were then shown in unit tests, and neither on real processes.

- If the scrub failed, `desk delete` said that the thread was erased, and succeeded. Only the log had a warning.
- If the scrub's sync failed, the system's cache still showed the zeros. The next scrub found nothing to write, synced nothing, and succeeded, though the disk may have kept the old bytes.

**Fix.** `desk delete` still tells the hosts, and then fails. The desk's commands and pages warn until a scrub has succeeded.
After a failed sync, one byte in each range is set again, so the next scrub writes and syncs that range, also in another process.

**An option that lost.** Remembering the pages in memory does not outlast a command.

**Cost.** None on a sound disk.

**Attacked.** On real processes, every sync of `desk delete` failed from one on, for twelve choices of that one. It never said that it had erased, and where only the overwriting failed, it warned. That a second scrub writes the zeros again was only read. Nothing was found.
