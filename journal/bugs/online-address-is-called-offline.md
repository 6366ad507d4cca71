# A server that a firewall cuts off from most of its cards is `not_found`

    Status: open
    Test: ManyCardsTest (both are expected to fail), for the same cause. None has the firewall
    Found by: a model testing b664abbb

**How it showed.** On real processes, in one run of four, two of eight published addresses were `not_found` for all of 168 s, while their own messages arrived. In the other three runs `open` failed, which has not been traced.

**Cause.** As in [new-server-is-not-found](new-server-is-not-found.md): the owner stores nothing at floodfills that it has dialled, and readers do not know which those are.

**Next.** [Lookups without verdicts](../decisions/silence-proves-nothing.md), and [one rule for replicas](../decisions/records-or-addresses.md). Neither is in the tree.
