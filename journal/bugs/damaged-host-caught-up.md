# A host with one damaged bit said that it had caught up, and the good copy was then removed

    Findings: new
    Status: fixed
    Test: DamagedHostTest

**How it showed.** Found by a tester of the operator's tools, on real processes. One bit of a confirmed tip flips on host 1. Whether or not a desk had read it there, host 1 went on saying that it had caught up.
A plain `publish` then removed host 2, or host 2 came back with an empty disk, and the tip was gone. For a letter there was no warning of any kind.

**Cause.** The store forgot what it found damaged, and told nobody. Only the hourly pass over the other's log brought it back. And nothing was checked until someone asked for it.

**Fix.** A host that finds damage begins a new run, as if it had restarted. So it reads every log from the start, and has not caught up until it has the item again. A peer that was copying from it sees the run change, and does not inherit
the old one, so desks and sources are warned if the other copy was lost first. `Scrubber` reads everything back at the start, daily, and once for each roster that removes a host. The first and the last must end before the host has caught up.

**An option that lost.** Resetting only the cursors copies the item again, but leaves the lineage claiming mail that is gone.

**Cost.** Each start, and each removal, waits for one reading of the whole store. Meanwhile readers are told that there may be more. A host that cannot read a file at all does not catch up until it is deleted from `files`.
Damage that is under a day old may not have been found when another disk is lost. That is two faults at once, and it is warned of.

**Rerun.** The tester's five cases on real processes, which all keep the tip. One is now the story `a_file_that_nobody_has_read_is_damaged`.

**Attacked.** On real processes, with one bit flipped in the database beside a letter: [four places went unnoticed](damaged-rows-unnoticed.md). With 1,000 MiB stored, in the system's cache and on busy cores, one start took 8 s from online to caught up, and a removal 11 s.
At that rate a full 50 GiB takes about six minutes, and `publish`, which waits for one minute, must be repeated. The order of the locks in a new run was only read, and no deadlock was seen in it.
