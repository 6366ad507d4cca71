# A stall that follows another could still draw a guard

    Findings: new
    Status: fixed
    Test: HiddenServerTest

**How it showed.** `norDoStallsAndOutagesAmongNineRelays` failed on seed 0 once [the judge of the table](../decisions/one-judge-of-the-table.md) had changed the order of random draws. Seeds 1 to 9 passed, as did all ten before.

**Cause.** The first guess was that a floodfill had left the table, but a trace showed no change in the table or the relays. Links that were dialled at the end of one stall had measured round trips of 0.4 and 0.9 s.
Six seconds into the next stall they were not yet suspected, so the hops of their silent tunnels were blamed. Two relays then counted as dead, the roles moved, and a fourth guard was drawn.

**Fix.** An unlisted router also spares the hops while any of its links has become suspected and nobody has answered since. A guard cannot bring that about alone, as long as another answers.

**Test.** Only that seed shows it, so a later change of random draws can hide it again.

**Later.** Another change of draws showed it again. Every link in use had a timeout of 2 to 4 s, so after seven seconds none was suspected. The hops are now spared too if nobody has answered for 2 s while the tunnel's own link waits for an ack.
