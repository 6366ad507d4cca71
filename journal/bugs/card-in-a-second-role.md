# One machine could see a source start, and then its call to the newsroom

    Findings: new
    Status: fixed
    Test: SecondRoleTest

**How it showed.** Suspected by a reader of [the cure for cards as far ends](card-as-far-end.md). Tests in virtual time showed four ways, each for one machine that a source had dialled:

| it was also | and saw |
| --- | --- |
| a gateway of the host | the tip arrive |
| an endpoint of the host | the host answer a new lease |
| a floodfill | the lookup, whenever a host was down, since all replicas were then asked |
| a floodfill under another key and port | the lookup, as often as any replica. Cards were compared by key, and only the guards of outbound tunnels by address |

**Cause.** Only the source's own far ends were kept apart from its cards.

**Fix.** Roles follow from public positions, so a visit draws its cards among those that are unlikely to be anyone's far ends. And a source or a desk has one rule, `sawVisitBegin`, for whatever counts as one of its cards or guards.
Such a gateway is used only when the other leases have failed. Such a floodfill is treated as unreachable for a lookup's first 3 s, if any replica is another.

**Cost.** Where three replicas are passed over, "not found" takes 3 s and rests on five denials, as when three are silent. A lookup that only cards can answer takes 3 s longer. A transfer may have one lease fewer, and a host can tell which it was.
An attacker with two machines can choose a low position, and is then drawn from a long list 1.5 times as often.

**Attacked.** On real processes, by a second reader. With all twenty relays on its list, `tip send` sent to six or seven, none of them a possible far end. But five lying floodfills made `router --client` [say "not found" of a live address](unasked-cards-false-denial.md).
The rules for gateways were only read.

**Elsewhere.** [A second machine](second-machine-matches-times.md) still allows the match, and so did [some lists of cards](card-cannot-be-spared.md).
