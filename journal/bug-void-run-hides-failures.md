# A suspend of the machine excused failures that had nothing to do with it

    Findings: new
    Status: fixed
    Test: verify/audit/judge/selftest.py

**How it showed.** By reading. After [a suspend](suspended-machine.md) of 30 s, `./check` discarded every JUnit failure of that run, and broken rules such as `no_expired_lease` and `failure_ends_the_stream`.

**Cause.** It listed what a suspend does *not* excuse, and the list was short.

**Fix.** It now lists what a suspend does excuse. The audit's run is void only if `failing_is_rare` is its one broken rule, and each stream that failed did so with a `timeout` that spans the suspend.
A module's tests are void only if each failure speaks of a timeout, in a test that was running during the suspend (`scripts/suspends`). Only the part that is void runs again, once. A run that passed is not repeated.
`./check` also fails now if a test has a name or package that it would not choose, and `BenchIT` runs even after the audit has failed.

**Cost.** A suspend that breaks a test in any other way fails the check, though the system may be right.

**Not seen.** No real suspend was made. The audit's part is tested with forged records, and `scripts/suspends` by hand with edited reports.
