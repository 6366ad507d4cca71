# A router does not come back while one floodfill is left and no relay may become one

    Findings: new
    Status: fixed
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

**Fix.** The fourth row, with its condition for a wiped router. While the table has one subnet, a relay in that subnet's list is drawn if the router also has its key and endpoint from elsewhere:
from two lists earlier in this run, from its saved peers or cards, or from a peer list that a bootstrap peer in a third subnet has signed. Nobody confirms the list's 0-RTT keys or capacities, so it uses no such key, and gives every relay the median capacity.
Three things had to change with it:

- A wiped router counted as joined once any list named three relays, so it never asked for its backup. It now stays stranded while it has only the one list and can draw no relay.
- The last floodfill was low enough to be a guard, and so was given no record. It is now never drawn as one. A router that already has it as a guard still cannot use it.
- Peers that one answer or one backup had named were saved with the others, and would have confirmed themselves at the next start. Now only the table, relays that two lists name, and the peers that the router began with are saved.
  A file that an earlier release saved may still name up to nine of the first kind.

The first attempt went by saved peers alone, and failed: a router that was still running lost its relays with the floodfills, and then saved none.

`andWhenOneFloodfillIsLeft` passes unchanged. `LastFloodfillTest` covers a disk that was kept, and a last floodfill that lists a relay of its own.

**Cost.** The last floodfill can choose among the relays that the router knew, by leaving others out. Either of two floodfills could already do that.

**Not covered.** A first start, such as a source's, can use only the relays on its list of cards. `status` still says that the network has too few floodfills. Nothing was run on real processes.
