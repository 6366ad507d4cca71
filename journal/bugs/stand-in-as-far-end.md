# A stand-in could be the far end of an open tunnel

    Findings: new
    Status: fixed
    Test: StandInTest

**How it showed.** Suspected by a reader of [the cure for cards as far ends](card-as-far-end.md), and shown by `noFarEndOfASourceStandsIn`. When a source's line failed, it dialled its other cards, and among them the relays at which its tunnels ended.
Such a relay had seen the tunnel lead to the newsroom and fall silent, and then saw whose it was.

**Cause.** A peer that had been dialled was kept from ending new tunnels. Nothing kept the end of an old tunnel from being dialled.

**Fix.** No peer is tried in a subnet where a tunnel ends, or has ended in the last ten minutes. Replacing the tunnel would not do, since the relay has already seen the lease.
A running router also passes over all that may become far ends, for ten minutes. Otherwise one outage would show it to so many that the rule for cards would have to give way.

**Cost.** Up to a third of its peers cannot stand in for ten minutes. Not run on real processes.

**Attacked.** A second reader read the change, and ran an outage of 40 s on real processes, without learning which relays had been far ends. The rule held on paper. Its sibling did not: [a holder of backups could be a far end](holder-as-far-end.md).
