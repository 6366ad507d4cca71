# A personal router said "not found" without asking its cards

    Findings: new
    Status: fixed
    Test: SecondRoleTest

**How it showed.** Found by the second reader of [the cure for cards in a second role](card-in-a-second-role.md), on real processes. Five of eight floodfills denied every record, and the other three were a reader's cards.
`router --client` answered `not_found` for a live address five times of five. A router with no options and the same cards found it five times of five. One honest replica is meant to be enough.

**Cause.** Every router with `--client` passed over its cards and guards, as a source does, and counted them as silent.

**Fix.** Only the router of a source or a desk does so (`RouterConfig.errand`). Its start dates its call, and it tells nobody "not found". The same run now finds the address five times of five.

Answering `timeout` where a card was not asked was rejected: a router whose cards are floodfills could then never say that an address is offline.

**Cost.** A router with `--client` is again like any unlisted one. It asks a card last, but does ask it for an address that is down, and does not avoid it as a peer's gateway.

**Elsewhere.** [Five liars can still keep a source from a host](card-cannot-be-spared.md).

**Attacked.** By a third reader, on real processes, before and after the cure. Three of six floodfills denied every record, and the other three were the cards. `router --client` found a live address six times of six, three of them with a card dead. Before the cure it said `not_found` in two of those three.
A source and a desk got through while all cards were up. Soon after one had died, the liars were three of five, and both said that no server could be reached, before the cure and after it. That is [the price of never asking a card](card-cannot-be-spared.md).
Only read: no code of the newsroom shows `not_found` to anyone. `newsroom publish` has an errand's router too, so it passes over its cards as a source does.
