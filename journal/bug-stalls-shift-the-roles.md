# In a small network, an uplink that stalls still draws new guards

    Findings: new
    Status: open
    Test: HiddenServerTest

An unlisted router whose uplink stalls for 5 s or more is shown to more guards, and each may see its line come back. No message is lost.

**How it shows.** Found by the second reader of [the cure for stalled uplinks](bug-stalled-uplink-draws-guards.md), on real processes. Among 24 relays, five routers each had eight stalls of 5 to 12 s, and each stall began with a message on a new stream.
All ended with 5 to 7 guards, and a sixth router without stalls kept 4. In three more runs, one of them before [the redial](bug-stalled-uplink-draws-guards.md), two to four of the five gained up to three.

**Cause.** At each of the five draws that were logged, a guard that was up was no longer allowed in that role. In a small network the bounds of the roles follow which relays seem to work.
Presumably the hops of builds and tunnels that fail in the stall are blamed, and that moves the bounds; this step was not traced. Three of the draws came during a stall, before any guard's link had failed, so no outage was suspected yet.

**To try.** Blame no hop for a silence during which nobody answered. To refuse every draw while nobody has answered for 2 s is not enough: it would only put the draw off, and an idle router's first guards are drawn in such a silence.
