# A clock that said 1970 let a host with an empty disk count at once

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** Found by the second reader of [the cure for an empty disk](empty-disk-confirms-with-removed-host.md), by reading, and then twice in two runs on real processes.
Host 1 was abandoned unawares, and host 3 was paused. Host 2 started with an empty disk on a machine whose clock said 1970, and was restarted once that was set.
A source was told that two servers had confirmed a tip. Both copies were lost, and the desk said nothing. With a right clock the source was told of one server.

**Cause.** One peer is enough for a host on the day of its addition and the next. A host whose clocks disagree also asks for the directory as if its machine's were the network's, and that day was compared too.
The first hosts count as added on day 0. For an added host, any date up to the day after its addition would do.

**Fix.** The later of the two days is compared. `norOnAMachineWhoseClockSays1970` fails without that. On real processes the source is now told of one server.

**Cost.** An added host whose machine's clock is days ahead must hear from every peer before it counts.

**A wrong guess.** The first try left the clock wrong, and showed nothing, since such a host refuses a stranger's mail for its date.
