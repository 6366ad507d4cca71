# An attacker in a router's own /16 can spend its shares at a relay

    Findings: new
    Status: open
    Test: HonestCellsTest

An attacker in the same /16 as an honest router can make a relay ignore that router's tunnel builds, where promise 5 asks for a refusal. By reading, it can also slow their link to one frame a round trip, and have it closed if the relay's memory for signals runs out.

**How it shows.** The attacker sends 12,000 empty builds, and acknowledges no refusal. The neighbour's build then gets no answer, and its owner takes the relay for dead.

**Cause.** [Memory is shared by subnet](bug-sum-of-bounds.md), and within a subnet it goes to whoever asks first. The same attacker could always fill the subnet's quota of tunnels, but that is refused aloud.

**What was considered.** If every link could always have one answer, 6,300 links would take 3.2 of the 3.6 MB for signals, and one address could then cause evictions. To try next: divide a subnet's share again by address,
with the same dynamic thresholds. That leaves an attacker behind the same NAT, or with many addresses in the subnet.
