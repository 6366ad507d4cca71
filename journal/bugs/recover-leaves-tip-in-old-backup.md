# `desk recover` said that it had every tip, and left one in the former desk

    Findings: new
    Status: fixed
    Test: UnopenedTipTest
    Found by: a model testing the operator's tools, at bac96f4a

**How it showed.** A backup of 557cbaf4 has letters, but not the keys that opened them. Recovering from it copied nothing, and said "This desk now has every tip", on which the guide lets the folder be destroyed.

**Cause.** Only the keys were borrowed, and the two inboxes were compared for replies alone.

**Fix.** The command names each thread in which the former desk has a tip that this one lacks, even an expired or deleted one. It fails if the hosts have shown such a tip and it did not open.

**What it costs.** Such a tip is saved with `desk read`, and does not come into the new inbox.
