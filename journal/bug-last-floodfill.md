# A router does not come back while one floodfill is left and no relay may become one

    Findings: new
    Status: open
    Test: HiddenServerTest

If all floodfills but one die, and the other relays have `--never-floodfill`, a wiped router answers `not_ready` though most of the network is up. Leave that option off on most relays.

**How it showed.** Found by the third reader of [the cure for holders as far ends](bug-holder-as-far-end.md), on real processes. Three of four floodfills died, and seven of ten relays stayed up. An unlisted router that had lost its saved peers refused `open` after 55 s,
and said that the network had too few floodfills. It did the same before that cure, and opened if two floodfills were left. Nothing is lost and the refusal is true, but promise 4 does not list this among its assumptions.

**Cause.** A router draws no relay until floodfills in two subnets have answered it, so that [one cannot mark a relay](bug-marked-relay.md). [That price was known](netdb-joining.md) for a network that is forming.

**To try next.** No cure was tried. Believing the one floodfill would bring the marking back. Relays could vouch for each other's keys in place of the second list.
