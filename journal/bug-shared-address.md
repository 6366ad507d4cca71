# An attacker behind a router's own NAT can slow its link to a relay

    Findings: new
    Status: open
    Test: HonestCellsTest

An attacker who shares an honest router's IP address, or has thousands of addresses in its /16, can slow a relay's link to that router to one frame a round trip. Beyond 32 builds at once, the relay then ignores some.

**How it shows.** He asks the relay for frames and acknowledges none. A reserved burst of 40 cells for the honest router then takes 40 round trips. No cell is dropped. By reading, he can also have the link closed, if he exhausts the relay's memory for signals with links that each hold less than it does.

**Cause.** Memory is divided [by subnet and then by address](bug-shared-subnet.md). Below that a relay has nothing to tell its neighbours apart by, since diallers are anonymous and links cost nothing.

**What was considered.** A third division, by link, would halve what an honest link can have, and the attacker would only open more links. To try next: reserve frames with each tunnel, enough for its rate over
a long round trip, so that a link's own memory grows with what it has promised to carry.
