# Replacing a mail host could stop a tenant's router

    Findings: new
    Status: fixed
    Test: BroadcastTest
    Found by: a model testing operators' tools, at f14d457b

It was seen once under load, and not in 14 more replacements. No mail was lost. bac96f4a did not have it.

**Cause.** A confirmed write waits half a round trip for the third host. If the view gained a host in that time, `Broadcast` had no attempt for it, and threw.

**Fix.** An attempt is made where it is first needed, and the loop that made them beforehand is gone.

**Cost.** None.
