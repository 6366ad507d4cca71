# A server that a firewall cut off from most of its cards was `not_found`

    Status: fixed
    Test: ManyCardsTest, for the same cause. None has the firewall
    Found by: a model testing b664abbb

**How it showed.** On real processes, in one run of four, two of eight published addresses were `not_found` for all of 168 s, while their own messages arrived. In the other three runs `open` failed.

**Cause.** As in [new-server-is-not-found](new-server-is-not-found.md): the owner stored nothing at floodfills that it had dialled, and readers did not know which those were. A server that kept dialling eleven of twelve floodfills then probably had too few left to publish at all. That was not traced.

**The cure** is [one rule for replicas](../decisions/records-or-addresses.md). With [lookups without verdicts](../decisions/silence-proves-nothing.md) alone, no address could be published. With both, all eight were, and all 64 messages arrived. Each is one run.
