# A desk is warned of a loss after disks and hosts were replaced one at a time

    Findings: new
    Status: open
    Test: RegressionStoriesTest

If the hosts' disks are replaced one at a time, and a host is then added and another removed, a desk that did not check in between is told that mail may have been lost. None was.

**How it showed.** `nobodyIsWarnedWhenDisksAndThenHostsAreReplacedBetweenTwoChecks` is the story that `nobodyIsWarnedWhenDisksAreReplacedOneAfterTheOther` told at `557cbaf4`, unchanged. Both desks are now warned,
so this is a false warning that [the lineage](bug-epoch.md) brought, against T16 of [the promises](../verify/promises/promises-newsroom.md). The fix stays, since the epoch missed real losses. It was not run on real processes.

**Cause.** For a pair of an old host and a new one, the desk needs a run that it saw at its last check. The old host has restarted since, and its list for the new peer begins with its present run.
So it cannot show that it restarted before that peer was added.

**To try next.** No cure was tried. Have a host report the hosts of the roster under which its run first caught up. A pair has then kept its mail if that roster does not name the peer. An old disk has an old roster,
so check that this hides no real loss, with `LossWarningTest` and the search's `LOSS`.
