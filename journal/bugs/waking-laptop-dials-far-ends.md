# A laptop that woke took far ends for guards

    Findings: new
    Status: fixed
    Test: SafeRouteTest

**How it showed.** Found by the second reader of [the cure for cards that cannot be spared](card-cannot-be-spared.md), in virtual time. Among seven relays, a desk that had slept for 90 s dialled a far end of the host, and called seconds later, in four runs of four. After another sleep it found no safe way.
Among nine it took a few sleeps. An unlisted server did the same among twelve, and showed each waking to new relays.

**Cause.** Its neighbours had dropped its links, so all failed at once, and each guard was taken for dead. That moved the bounds between the roles up, and it drew new guards above the old. At the next waking those seemed dead too.
The check for outages did not apply, since the router was heard at once on new links.

**Fix.** An unlisted router takes a guard for dead only when a new dial fails (`GuardSet.isToBlameFor`). A guard whose link fails is still marked as down, and probed.

In the same runs no laptop or server dialled above its old guards. It was never shown on real processes: a server that is stopped by a signal, whose clock runs on, dialled nobody new even before the cure.

**Cost.** If its guards have really died, the roles move only after a dial to them has failed too.

**What failed.** Not blaming guards while an outage is suspected changed little, for the reason above.
