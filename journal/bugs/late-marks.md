# One contact card could still put a floodfill into a source's table

    Findings: new
    Status: fixed
    Test: SecondOpinionTest

Both ways came with the cures for [one contact card](one-contact-card.md) and [the captured table](captured-table.md). The floodfill can have a key for this source alone, and then sees its lookups.

- One card of three named two keys at one address, so the provisional table pinged the second. That one answered only after the vote, and was added: 12 starts of 20.
  The end of the vote now cancels the pings and quorum reads that are under way.
- A router asks a peer outside its table every minute, and checks the answer with other such peers. If those were dead, a ping was enough. One of them must now answer.

**The cost.** A captured router needs two live peers outside its table to get free, as the protocol already said.

**What was run.** Both tests failed before. The first passed at first, because the card answered last; an attacker would take care to be near. Nothing was run on real processes.

**Attacked.** By reading only. A cancelled verification never reports, but the next round of gossip has its own timer, so nothing waits for it. I found no third way in.
