# An uplink that stalled made an unlisted router draw new guards

    Findings: new
    Status: fixed
    Test: StandInTest

**How it showed.** A tester of the promises saw an unlisted router on a stalling line hold 104 links among nine relays, on real processes. A developer who asked who gets to see such a router found this in virtual time:
ten stalls of 12 s took its guards from 4 to 19, among 75 relays. Each new guard saw the line come back.

**Cause.** [No guard is drawn while the line may be down](bug-cards-and-new-guards-see-restarts.md), but any packet that arrived counted as proof that it was up. When only the uplink fails, the guards' own probes go on arriving.

**Fix.** Only an answer counts: an ack, or the response to a dial. The same ten stalls now leave 4 guards. Not rerun on real processes.

**Cost.** None was measured. A stall of 5 to 6 s ends some of the links to guards and not others, and such a guard is stood in for as if it had died, until its next probe. Ten of those brought one or two new guards, as against one to three before.

**The 104 links** were not the fault. While its time is in doubt, a router sends each ping on a new link to one of its proxies, and an idle link is kept for 25 s.
