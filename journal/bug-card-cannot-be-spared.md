# A source cannot always do without a card that has a second role

    Findings: new
    Status: open
    Test: SecondRoleTest

If a source's contact cards are floodfills, or nearly all are far ends, one of them may see the source start and then its call to the newsroom. Or five lying floodfills can keep it from a host. Give sources a long list, of routers that are no floodfills.

**How it showed.** The tester who wrote the cure found it, as what is left of [short lists](bug-short-card-list.md) and of [the false denial](bug-unasked-cards-false-denial.md), in virtual time.

- **Under two cards are in low positions.** A source begins through two subnets, so it dials one that may be the host's endpoint. A host that has the same cards avoids them as far ends.
- **Half of the replicas are its cards or guards.** They get the lookup of a host that is down, after 3 s. If all are, they get every lookup.
- **The only honest replicas are its cards or guards.** It believes five denials, or a majority of a smaller table, and that host seems to be down. Asking the cards would show them the lookup whenever a host really is. The next visit may draw other cards.

A router that is neither a source's nor a desk's asks its cards for any address that is down.

**To try next.** Begin through one card, and take the second opinion through it from cards that are not dialled. For lookups, have a source wait for a random time before it asks a card; that helps only as far as [visits overlap](bug-second-machine-matches-times.md).
