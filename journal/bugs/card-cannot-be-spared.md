# A source used a card that had a second role, if it could not do without

    Findings: new
    Status: fixed
    Test: SecondRoleTest

**How it showed.** Found by the tester who wrote the cure for [short lists](short-card-list.md), as what was left of it, in virtual time. One machine could see a source start and then its call:

- With under two cards in low positions, the source dialled one that might be the host's endpoint.
- A card or guard that was a floodfill got the lookup after 3 s, or at once if there was no other replica. One that was the host's gateway got the tip when the other leases had failed.

**Cause.** Each rule gave way to keep the source connected. Promise 2 ranks higher.

**Fix.** One rule, `Tunnels.couldUnmask`, which never gives way. A source's or a desk's *witnesses* are those whom it has really dialled in the last ten minutes. None gets a lookup or a message.
If one may be anybody's far end, nobody does, since the source has no say in the host's tunnels. That is judged by the midpoint between the roles, because the host may list other relays. The program then says that there is no safe way.
So that this is rare, cards are drawn from the low end of the list, and no likely far end is tried as a stand-in.

A testnet whose cards are all at one IP address refuses nothing. That machine sees every call anyway, and its random ports would make every few testnets unusable.

On real processes, among twenty relays, `tip send` took under 3 s with a list of all, and 4 to 7 s with half of them dead. Of six lists of three cards, one was refused, after 1 s.

**Rejected.** Beginning through one card would save most short lists, but a lone proxy chooses who seems alive and whose clocks count. Telling the host which endpoints to avoid would tell it the source's cards.

**Cost.**

- A list of every relay leaves a safe route, in the test at each size from 6 to 13. By arithmetic, a list of three random relays is refused in half of all networks of under 18, and in a sixth of large ones; a list of four in a third and a twentieth.
- Five lying floodfills can still keep a source from a host if the other replicas are its witnesses, and so can the death of all the others. The source is told that no server can be reached, and that a longer list may help. The test that expected it to get through asked for the very lookup that promise 2 forbids, and now checks that the cards get none.
- When relays die or join, a card can move above the midpoint. Calls are then refused for ten minutes.
- An attacker who chooses a low position is drawn from a long list two or three times as often as by chance, where it was 1.5 times.

**What went wrong.** At first a source could call nobody for ten minutes after its line had failed. Its guards seemed dead, which moved the midpoint up, so it tried a relay that was above it again a second later. Stand-ins must now also be in the lower half of all that it knows.
And on real processes the refusal was silent at first: the node's wrapper of a destination did not pass the question on, so the program blamed the newsroom's servers after 53 s. The method now has no default.

**Elsewhere.** [A source's program that is started again forgets its witnesses](earlier-visit-dates-a-call.md), and [some were not counted](silent-witnesses.md).

**Attacked.** A second reader ran sources and desks with every card, on real processes and in some hundreds of networks in virtual time. None was refused while all was up, in young and in growing networks too.
But [many were after a late line or a few deaths, and a desk for good](needless-refusals.md). The rule did give way, for the first four guards, and [a laptop that woke dialled far ends](waking-laptop-dials-far-ends.md). Those are mended.
The changed tests are as strict as before, but for one: the test of a card that is a gateway now ends at the refused lookup, so `untilThenAnOpenStreamSendsNothing` checks the choice of gateways. The newsroom's record no longer tries a short list. It kept every promise with seed 10201, before those cures, though five commands under its faults found no safe way.
