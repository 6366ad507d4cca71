# A personal router said "not found" without asking its cards

    Findings: new
    Status: fixed
    Test: SecondRoleTest

**How it showed.** Found by the second reader of [the cure for cards in a second role](bug-card-in-a-second-role.md), on real processes. Five of eight floodfills denied every record, and the other three were a reader's cards.
`router --client` answered `not_found` for a live address five times of five. A router with no options and the same cards found it five times of five. One honest replica is meant to be enough.

**Cause.** Every router with `--client` passed over its cards and guards, as a source does, and counted them as silent.

**Fix.** Only the router of a source or a desk does so (`RouterConfig.errand`). Its start dates its call, and it tells nobody "not found". The same run now finds the address five times of five.

Answering `timeout` where a card was not asked was rejected: a router whose cards are floodfills could then never say that an address is offline.

**Cost.** A router with `--client` is again like any unlisted one. It asks a card last, but does ask it for an address that is down, and does not avoid it as a peer's gateway.

**Elsewhere.** [Five liars can still keep a source from a host](bug-card-cannot-be-spared.md).
