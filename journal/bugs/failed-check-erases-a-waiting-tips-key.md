# One failed check erased the key of a tip that was waiting

    Status: fixed
    Test: OverdueTipTest

**Found by** a model testing b664abbb, on real processes.

**How it showed.** A tip waited for a desk that was closed for 410 days. Its first check found the hosts paused, and erased the tip's key. Seconds later it called the tip junk.

**Cause.** A desk that cannot read its hosts erases a key 365 days after its date. It counted the time for which it had been closed as time in which it had failed.

**The same kind,** each shown by a test before the cure:

- The 90 days for which a key is kept while only two hosts are read.
- The desk of someone who has left. One check erased the keys that `desk recover` needs.
- The failed check also forgot old junk, and the desk then took every letter up to that date for a replay, and did not show it.

**Cure.** A desk stores the last 52 weeks in which it has tried to check. It erases without having read every host only if it has tried in 52 different weeks since the key's date, or in 12 if it reads two hosts.

Counting from the first failed check was the first idea. It fails for a desk that fails once, is closed for a year, and fails once more.

**What it costs.** A desk that is opened every week erases on the same days as before. One that is opened once a month while a host stays down keeps a key for a year, and not 90 days. After the upgrade the count begins at nothing.
