# A desk that came back while a host was down let the hosts erase a colleague's unread tip

    Findings: new
    Status: fixed
    Test: UnopenedTipTest
    Found by: a model testing the operator's tools, at bac96f4a

**How it showed.** Ada was away for three months, so a tip was sealed to Ben alone, and passed its date unfetched. She opened her desk while one of two hosts was down. It signed a fetch mark for the tip, and both hosts erased it.

**Cause.** Her desk noticed the gap in its prekeys only once two hosts had confirmed new ones, but released letters after any check.

**Fix and cost.** Those of [the same guess's other failure](shorter-retention-releases-unread-tip.md): a desk releases only what it has opened.
