# With a short list, a source dialled a card that had a second role

    Findings: new
    Status: fixed
    Test: SecondRoleTest

**How it showed.** Stated by the author of [the cure for cards in a second role](card-in-a-second-role.md), and shown by its second reader in virtual time. With three cards, a source dialled all, though one was an endpoint of the host.
And where its cards were three of four floodfills, it asked one of them for a host that was up.

**Cause.** A visit always took three cards, though it needs two. A lookup passed over the cards only if most replicas were others.

**Fix.** The third card is dialled at once only if it too is unlikely to be a far end. Otherwise it is a spare, which stands in after 2 s if need be. A lookup passes over the cards for 3 s if any other replica may be asked. A denial still takes a majority.
On real processes, `tip send` with three cards left out the one that was a far end, and took 2 s as with a long list.

**Cost.** With a list of three or four, a visit begins through two cards. If one is dead, it rests on the other until it has guards, as it did when two of three were dead. If the only other replica is dead or lies, a lookup takes 3 s longer.

**Elsewhere.** [Some cards could not be spared](card-cannot-be-spared.md).

**Attacked.** By a third reader, on real processes, with fourteen relays and three cards that were three of the four floodfills. With each card dead in turn, `tip send` took 4 s, as with none dead, and a desk listed every tip in 5 s. With only the spare alive the tip took 9 s.
With the fourth floodfill dead, or just restarted, four tips of four arrived, in 4 to 7 s. Where half of six floodfills lied, a tip took 7 s, and 4 s before the cure. A source refuses three cards of one subnet, so the draw cannot leave it only one.
Only read: where the new rule spares cards and the old one did not, the others are at most half of the replicas, too few for a denial. Not tried: one dead card beside a hostile one, a slow line, and a desk whose guards die with a card.
