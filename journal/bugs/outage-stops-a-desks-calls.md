# After an outage of over ten minutes, an open desk called nobody for ten more

    Findings: new
    Status: fixed
    Test: SafeRouteTest

**How it showed.** Found by the second reader of [the cure for silent witnesses](silent-witnesses.md). On real processes, among twelve relays, four open desks lost their line for twelve minutes, and then all said that there is no safe way.
Two had that cure and two did not. In virtual time, among 12 and 20 relays, 18 of 18 were refused with it and 12 of 18 without. With the hand-over of witnesses, locking the desk no longer ended the wait.

**Cause.** After ten minutes without proxies, a router takes it that the network has changed, and tries peers of any role. Far ends among them became witnesses.

**Fix.** A source or a desk does that only after an hour. In the same run on real processes, two desks with the cure called at their first check, 30 s after the line's return. In virtual time none of 24 was refused, after 13 or 55 minutes.

**Rejected.** Never to try them would strand an open desk for good once the lower half of its peers had gone.

**Cost.** Such a desk now finds the rest of the network after an hour, and not after ten minutes, unless it is locked and opened again. After an outage of over an hour, in which the machine was awake and the program open, calls still wait for ten minutes.

**Attacked.** On real processes, among twelve relays, two more open desks lost their line for twelve minutes. Both called at their first check, and had dialled only the lower six relays. Outages of over an hour, and the loss of the lower half, were only read. Nothing was found beyond the cost above.
