# Sources were refused for no good reason, and a desk for good

    Findings: new
    Status: fixed
    Test: SafeRouteTest

**How it showed.** Found by the second reader of [the cure for cards that cannot be spared](card-cannot-be-spared.md), on real processes, with every relay's card. The program said that there is no safe way:

1. to two of six sources and desks whose line came 6 to 11 s late, among twelve relays;
2. to four of eight sources, once the two highest of the twelve had died;
3. to a desk at every start, once the higher ten of twenty relays had died;
4. in virtual time, to a desk that stayed open, from the time that one of its cards was above the midpoint.

**Cause.** Each had dialled a relay in the upper half, and need not have.

1. After its sweep, a router that knew no roles tried any peer below the top quarter of all positions.
2. Cards were drawn from the lower half, which leaves no margin.
3. A desk dials its first four saved guards at each start, and saved them whatever their roles had become.
4. A visit that began with cards kept them for ever.

A guard that was still among the first four was exempt from the rule, so in a smaller network case 3 was the opposite fault: the desk called, though a far end had seen it start. That showed on real processes too, with four of seven relays left.

**Fix.** While it has heard nobody, a source or a desk keeps to the lower half of its peers for 30 s. It draws its cards among those that could be guards (`RelayRoles.likelyGuards`).
It lets go of a card or a guard that may have become a far end, and does not save that guard. No guard is exempt.

In the same runs on real processes, none of the six and none of the eight was refused, and the desk only at its first start. The one that had called through a far end was refused once, and then kept away from it.

**What went wrong.** At first a desk stayed refused among under six live relays. It saves its guards after a failure only if its router has joined, and that meant six. Having built tunnels now counts too. `ClientRouterTest` shows this.

**Cost.**

- A call is still refused if a relay that has been dialled moves into the upper half. An open desk then waits for ten minutes, and so does one that starts, since [it now remembers its witnesses](earlier-visit-dates-a-call.md).
- With half of twelve relays dead, three sources in four are refused if the four lowest are all alive, which is one half in 33. So may be one whose line comes over 30 s late.
- A source whose lower half of cards is dead joins after 30 s.
- Among under twenty relays, an attacker who chooses a low position is drawn as a card up to three times as often as by chance, as it is as a guard.
