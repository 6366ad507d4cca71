# An uplink that stalled made an unlisted router draw new guards

    Findings: new
    Status: fixed
    Test: StandInTest

**How it showed.** A tester of the promises saw an unlisted router on a stalling line hold 104 links among nine relays, on real processes. A developer who asked who gets to see such a router found this in virtual time:
ten stalls of 12 s took its guards from 4 to 19, among 75 relays. Each new guard saw the line come back.

**Cause.** [No guard is drawn while the line may be down](cards-and-new-guards-see-restarts.md), but any packet that arrived counted as proof that it was up. When only the uplink fails, the guards' own probes go on arriving.

**Fix.** Only an answer counts: an ack, or the response to a dial. The same ten stalls now leave 4 guards.

A stall of 5 to 6 s ends some of the links to guards and not others, so no outage is suspected. A guard whose working link fails is therefore dialled again at once, and nobody is drawn for its place until that dial has failed.

**Cost.** An unlisted router replaces a guard that has died 2.5 s later.

**Attacked.** The second reader added the redial, which only virtual time shows to help (in a small network only a little: twelve servers gained 16 guards, and 21 without it), and found [the same fault among the holders](stalled-uplink-draws-holders.md). On real processes, among 24 relays, stalls drew guards both with the redial and without it, [for another reason](stalls-shift-the-roles.md).

**The 104 links** were not the fault. While its time is in doubt, a router sends each ping on a new link to one of its proxies, and an idle link is kept for 25 s.
