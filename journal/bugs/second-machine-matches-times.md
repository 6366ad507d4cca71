# A source's card or guard can match times with a host or a floodfill

    Findings: K25
    Status: no fix is possible
    Test: SecondRoleTest

A contact card or a guard sees a source start. If its owner also runs one of the newsroom's hosts, or a floodfill or a far end in another subnet, it sees the newsroom being called seconds later. While sources are few, that names the source. So the newsroom must not supply the cards, and a source should wait before sending.

**How it showed.** Suspected by a reader of [the cure for cards as far ends](card-as-far-end.md). In the test, the card's last new caller is the sender of the host's next tip. [What one machine could do](card-in-a-second-role.md) has been mended.

**Why it is inherent.**

1. A source's first packet goes to some router, which sees its IP address and the time, `s`.
2. A host sees the tip arrive, at `t`. The source must be running then, so `t` lies within its visit.
3. The source cannot know that the two have one owner, since they need share no key, address or behaviour.
4. That owner suspects all whose visits it has seen and that include `t`. Only other visitors at the same time make that more than one.

Waiting longer, or sending cover traffic, helps only by making visits overlap. To hide a lone visitor, others would have to keep the tip and deliver it after a random delay, as a mix network does, and the source would leave with no receipt from a host.

**Attacked.** A second reader agrees, for a machine that the source dials and a host with one owner. Step 2 is forced by promise 1: the source learns within 60 s that the host has the tip, or that it failed, so no relay may keep it for later.
Steps 1 and 3 hold for any choice of first hop, since a source knows nothing of owners. Cover traffic from the source has its own IP address, and so adds no suspect. Fewer cards make such a pair rarer, and no design makes it impossible. This is end-to-end confirmation, which no network with low delay prevents.
A floodfill or a far end in the host's place is the same case: someone must be asked for the lease, and carry the tip, within that minute.

**Elsewhere.** What one machine could do with [a short list of cards](short-card-list.md) is mended, and [so is its remainder](card-cannot-be-spared.md). A card may also be a guard of the host, which helps it only if it has [found that host](few-see-every-restart.md).
