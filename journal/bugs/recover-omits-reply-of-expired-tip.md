# `desk recover` did not name a reply whose tip had expired

    Findings: new
    Status: fixed
    Test: UnopenedTipTest
    Found by: a model testing the operator's tools, at bac96f4a

**How it showed.** Ada answered on day 20, and was removed on day 33. Recovery named no thread, so the newsroom's only copy of her reply would have been destroyed.

**Cause.** Threads of which the new desk had no letter were left out, on the guess that it had deleted them.

**Fix.** They are named too.
