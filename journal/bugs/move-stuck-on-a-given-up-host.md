# A move never published if a new host was given up late

    Findings: new
    Status: fixed
    Test: PublicationTest, AdministrationTest

**How it showed.** Found by a tester of the operator's tools, on real processes, 2 times of 2. Hosts 3 and 4 were added, and 1 and 2 removed. Host 4 was never started, and was replaced. Every `publish --abandon` failed, and said that copying went on.

**Cause.** Hosts that answer leave one at a time, by the rosters in between. No step may bring in a host that was removed again, and all of them named host 4. A journalist who was removed again, or steps that are out of date, do the same.

**Fix.** `publish` says when no wait can help, and saves the hosts' roster for `adopt`. That signs the steps anew, and now leaves out hosts that were given up. `aMoveWhoseStepsNameAHostThatWasGivenUpIsReferredToAdopt` and `adoptSignsNoStepWithAHostThatWasGivenUp` failed before.

**Cost.** One more trip to the computer that signs. As after any adoption, a journalist whose hiring was not yet published is named, and must be added again.

**Not taken.** Allowing the step if that host is silent: it may be in other hands, and start at any time.

**Rerun.** On real processes, following the advice publishes the move, and the desk gets the tip.

**Attacked.** The case was rerun on real processes, following the advice, and held. The choice of steps was only read. Nothing was found.
