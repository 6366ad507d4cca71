# One address could stop all cells on a link of its choice

    Findings: new
    Status: fixed
    Test: HonestCellsTest

**How it showed.** A stranger asked a relay with a line of 1 Mbit/s to extend 200 tunnels a second to an honest neighbour, and closed each at once. For as long as that lasted,
75 s, not one of an honest tunnel's reserved cells crossed that link. Stopping links one by one, and watching a lease, would trace a tunnel to its guard.

**Cause.** A closed tunnel counts against no quota. Its `BUILD` and `CLOSE` are signals on the honest neighbour's link. The uplink gives signals at most half of the line, but within one link they had strict priority.
They were also charged to that neighbour's subnet, and nothing bounded them, so a longer attack would have had its link evicted.

**Fix.** A standing queue of signals shares its link equally with other frames (`SendQueue`). That also covers notices that a stranger provokes through an honest hop.
And a build is refused while signals for its next hop wait 250 ms for the uplink. A neighbour that asks under ten times a second may wait 2 s, so the attacker's builds are refused first.

**Cost.** On a full line, a burst of over 5 KB of signals on one link leaves at half the speed.

**Rerun.** The case, in virtual time: no cell waits 2 s.

**Attacked.** By reading only. Signals still leave when no other frame can, and the new refusal is explicit. I found no way to starve either kind.
