# With a short list, a source dialled a card that had a second role

    Findings: new
    Status: fixed
    Test: SecondRoleTest

**How it showed.** Stated by the author of [the cure for cards in a second role](bug-card-in-a-second-role.md), and shown by its second reader in virtual time. With three cards, a source dialled all, though one was an endpoint of the host.
And where its cards were three of four floodfills, it asked one of them for a host that was up.

**Cause.** A visit always took three cards, though it needs two. A lookup passed over the cards only if most replicas were others.

**Fix.** The third card is dialled at once only if it too is unlikely to be a far end. Otherwise it is a spare, which stands in after 2 s if need be. A lookup passes over the cards for 3 s if any other replica may be asked. A denial still takes a majority.
On real processes, `tip send` with three cards left out the one that was a far end, and took 2 s as with a long list.

**Cost.** With a list of three or four, a visit begins through two cards. If one is dead, it rests on the other until it has guards, as it did when two of three were dead. If the only other replica is dead or lies, a lookup takes 3 s longer.

**Elsewhere.** [Some cards cannot be spared](bug-card-cannot-be-spared.md).
