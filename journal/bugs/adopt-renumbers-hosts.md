# After `adopt`, `remove-host 5` removed host 6

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** A tester of the operator's tools found it on real processes, 2 times of 2. The hosts were 1, 5 and 6 when a spare folder adopted their roster, and it listed them as 1, 4 and 5.
Host 5 was seized, and `remove-host 5` removed host 6. The seized host got the next tip. That broke T36 and T38.

**Cause.** `adopt` gave each unknown host the next free number, and did not count those that had come and gone.

**A first cure failed.** It numbered them in the order in which the other copy had added them, removed ones included.

**Attacked.** A tester showed, with the real commands, that `remove-host N` could still remove another host. The other copy skips a number if an `add-host` is killed between its two writes, and the count is also wrong once each copy has adopted hosts of the other's.

**Fix.** The roster signs the number with the addition, and `HostFiles` takes it from there. If none was signed, or it is taken, the host gets one from 101 to 200, which no key is given, and `show` says so.
Two copies can still each give one number to a machine. It then means the folder's own.

**Cost.** Four bytes for each added host, and such a roster has version 4. A host that an earlier program added is adopted under a number from 101 up.

**Rerun.** The first tester's story and both of the second's, on real processes. The two tests for those failed before. With the first cure the story removed the right host, but [that host said so late](removed-host-warns-late.md).

**Attacked again,** by another tester, with the real commands and folders of 550eb3a8. Hosts that it had added got numbers from 101, but [those that it had adopted kept their wrong ones](guessed-numbers-outlast-upgrade.md). Three copies and a full list of changes were only read.
