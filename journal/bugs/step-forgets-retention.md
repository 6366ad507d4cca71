# `publish` hid stored mail with a step that had been signed after a wrong date

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** After [a renewal under a date far ahead](date-ahead-forgets-retention.md), a host was added and both others removed, and a renewal with the right date mended the newest roster. `publish` gave the hosts the first removal, and waited for the new host.
For as long as that was away, a source was not shown a confirmed reply. The author of that cure suspected it, and its second reader showed it on real processes.

**Cause.** Only `renew` restored the former retention, and `publish` checked only the newest roster.

**Fix.** Every change restores it, and `publish` checks each step. If one lacks it, `publish` saves the hosts' roster, and `adopt` signs the steps after that again.
`aChangeUnderTheRightDateMendsItToo` and `norIsItPublishedAsAStepUntilItIsSignedAgain` failed before.

**Cost.** Hosts that were removed under the wrong date need one more trip to the computer that signs, and another if a new host is first started after that `adopt`.

**Rerun.** On real processes, with the removals under the right date and under the wrong one.

**Attacked.** On real processes the confirmed reply was still shown after a step. The way through `adopt` was only read. Nothing was found.
