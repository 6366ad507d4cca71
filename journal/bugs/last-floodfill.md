# A router does not come back while one floodfill is left and no relay may become one

    Findings: new
    Status: open
    Test: HiddenServerTest

If all floodfills but one die, and the other relays have `--never-floodfill`, a wiped router answers `not_ready` though most of the network is up. Leave that option off on most relays.

**How it showed.** Found by the third reader of [the cure for holders as far ends](holder-as-far-end.md), on real processes. Three of four floodfills died, and seven of ten relays stayed up. An unlisted router that had lost its saved peers refused `open` after 55 s,
and said that the network had too few floodfills. It did the same before that cure, and opened if two floodfills were left. Nothing is lost and the refusal is true, but promise 4 does not list this among its assumptions.

**Cause.** A router draws no relay until floodfills in two subnets have answered it, so that [one cannot mark a relay](marked-relay.md). [That price was known](../decisions/netdb-joining.md) for a network that is forming.

**Considered, by reading only.** No cure has been built. Only floodfills list relays, so with one floodfill no relay is in two lists, and `CorroboratedRelays` offers none. That should hold for a router that kept its disk too.

| second witness | what stands in the way |
| --- | --- |
| None: believe the one floodfill | It could mark a relay again. And whoever silences the other floodfills for one router would make it believe that there is one |
| The relay itself | A marked relay is the floodfill's own, and confirms any key |
| Other relays, from their samples | A sample is private, since hops are drawn from it. And theirs now come from the same floodfill |
| The router's saved peers, which two lists once named | The most promising, with no new message. But a wiped router has none. Its backup is one bootstrap peer's word, perhaps this floodfill's, and would count only if another subnet had signed it |
| Relays that take registrations while floodfills are too few | It keeps the rule, and covers a wiped router. It is a new role for routers whose operators have declined that of floodfill, and relays would have to find those registrars without the floodfill's word |

So it is not shown to be impossible. The fourth row is the place to start.
