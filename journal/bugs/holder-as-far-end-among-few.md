# Among a dozen relays, a holder of backups was also a far end

    Findings: new
    Status: fixed
    Test: HiddenServerTest

**How it showed.** The tester who wrote the cure found it, as what was left of [holders as far ends](holder-as-far-end.md), in virtual time. At a restart or an outage such a relay could tell whose tunnel it carried.

**Cause.** A router wanted ten holders that are not its cards, and a third of the relays are far ends.

**Fix.** An unlisted router takes no holder that may be a far end, or lately was one, and lets go of one that becomes one. Its first three, which it picks before it knows the roles, come from the lower half of a peer list.

The change redrew `andAddsNoneWhileItsGuardsCarryNoTunnels`, which then showed an older fault. A review at the very end of an outage took over a dial that was about to fail, called that holder dead, and added another. Only a new dial now counts.

**Cost.** Among fewer than about twenty relays it has under ten holders. With its cards they are the two thirds that are no far ends, so one survives the death of half of the relays.
If the dead half of all *routers* holds more than that, a router that has also lost its disk may find nobody. With each relay dead by the toss of a coin, and three far ends left to make a tunnel, that is about one such case in 500 among nine relays, and one in 800 among twelve. Ten holders miss one in 1,000 of the cases in which the cards are dead.
A holder that has been let go has seen the router's IP address, but sees no more restarts.

**Attacked.** A second reader read the count of holders, and found no size at which they and the cards are only half of the relays, unless narrow lines widen the far ends' role. On real processes, among twenty relays, a wiped router whose four cards and up to six holders died with it was reached in 11 s.
