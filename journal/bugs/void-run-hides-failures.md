# A suspend of the machine excused failures that had nothing to do with it

    Findings: new
    Status: fixed
    Test: verify/harness/run self-test, scripts/suspends-test

**How it showed.** By reading. After [a suspend](../decisions/suspended-machine.md) of 30 s, `./check` discarded every JUnit failure of that run, and broken rules such as `no_expired_lease` and `failure_ends_the_stream`.

**Cause.** It listed what a suspend does *not* excuse, and the list was short.

**Fix.** It now lists what a suspend does excuse. The audit's run is void only if `failing_is_rare` is its one broken rule, and each stream that failed did so with a `timeout` that spans the suspend.
A module's tests are void only if each failure speaks of a timeout, in a test that was running during the suspend (`scripts/suspends`). Only the part that is void runs again, once. A run that passed is not repeated.
`./check` also fails now if a test has a name or package that it would not choose, and `BenchIT` runs even after the audit has failed.

**Cost.** A suspend that breaks a test in any other way fails the check, though the system may be right.

**Not seen.** No real suspend was made. The audit's part is tested with forged records, and `scripts/suspends excuse` with forged reports in Failsafe's format. `scripts/suspends watch` has never seen a suspend.

**Attacked.** A second reader wrote the test of `scripts/suspends`, and it found two holes, which are mended. A test that *expected* a timeout and got a wrong answer was excused, since its message has the word.
And a test JVM that died leaves no failed test, so a timeout elsewhere excused that too. The match is still by a word: a failure that quotes a timeout among other things is excused, once, if a suspend came during that test.
No hole was found in the audit's part.
