# A contact card could also be the far end of a source's tunnel

    Findings: new
    Status: fixed
    Test: CardAsFarEndTest

**How it showed.** By reading, after [the marked relay](marked-relay.md). A card sees a source's address, and was drawn as an endpoint like any relay, where it saw the newsroom's lease seconds later.
With a new key for its relay at each start that it saw, one machine could make that match certain. In the test, sources' tunnels ended at their cards.

**Cause.** The roles keep guards from being far ends. Cards see as much as guards do, and had no such rule.

**Fix.** An unlisted router's tunnels do not end in the subnet of a card. That holds while three other subnets, and half of all, can be far ends. Otherwise a network whose list names every server would give all tunnels to whoever joins next.

Having registrars hold a new key back was rejected on paper. The match by time needs no key. Whenever a key takes effect, those who start just then are marked by it. And a small network needs a restarted relay at once.

**What is inherent.** A card with a relay in a second subnet is two machines, like a guard with an endpoint. A card may be one of the far ends where the cards are most of them. [The threat model](../../docs/threats/newsrooms.md) has these.

**A second try.** The guide's list names every server, which turned the rule off, and a source dialled most of them. It now draws three cards for each visit, and avoids those and any that it has to add. The rule also holds for an unlisted server, since a router with no options visits sites too.
If two of the three are dead, a start takes 2 s longer.

**Cost.** Other far ends carry up to twice as many of a source's tunnels. Not run on real processes, except that `tip` still sends.

**Attacked.** With every router on the list, and with a router that has no options, tunnels ended at cards that had been dialled. That led to the second try. A card that was the host's gateway [could still match times](card-in-a-second-role.md).
