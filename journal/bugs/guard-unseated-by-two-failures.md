# Two failures a day apart unseated a guard

    Findings: new
    Status: fixed
    Test: GuardSetTest, SavedPeersTest

**How it showed.** By reading, and then in the test. A desk that was closed after one silent tunnel gave up that guard at its first failure on a later day. Either could be another hop's fault, so a hostile middle hop won a new draw by dropping two tunnels.

**Cause.** [The rule](silent-guards.md) asked for a day since the first failure with no success between. For a router that is seldom on, a day says nothing of how often the guard was tried.

**Fix.** It also takes six failures in a row, and the count is saved. Asking for some minutes of failure in one run was rejected: `desk list` may never run so long, and could then not leave a bad guard.

**What is inherent.** Whoever can make a guard fail every time still has it replaced after a day. A router must be able to leave guards that do not work.

**Cost.** The saved peers have version 5. Versions 3 and 4 are still read. Run in virtual time only.

**Attacked.** By reading only. Six failures may all fall in one run, but any tunnel that works clears the count, so one hostile middle hop would have to be drawn six times in a row. No way was found.
