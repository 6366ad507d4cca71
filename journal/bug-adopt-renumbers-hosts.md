# After `adopt`, `remove-host 5` removed host 6

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** A tester of the operator's tools found it on real processes, 2 times of 2. The hosts were 1, 5 and 6 when a spare folder adopted their roster, and it listed them as 1, 4 and 5.
Host 5 was seized, and `remove-host 5` removed host 6. The seized host got the next tip. That broke T36 and T38.

**Cause.** `adopt` gave each unknown host the next free number, and did not count those that had come and gone.

**Fix.** `HostFiles` numbers them in the order in which the other copy added them, removed ones included, which is what that copy did. Where the roster does not list all of its changes, or the number is taken, the host gets one from 101 up, and `show` says so.
Signing the numbers into the roster was rejected: two copies can give one number to two hosts in any case.

**Cost.** None; no format changed. **Rerun.** The tester's story, on real processes.
