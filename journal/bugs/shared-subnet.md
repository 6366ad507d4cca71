# An attacker in a router's own /16 could spend its shares at a relay

    Findings: new
    Status: fixed
    Test: HonestCellsTest

**How it showed.** The attacker sent 12,000 empty builds, and acknowledged no refusal. A build from another router in his /16 then got no answer, where promise 5 asks for a refusal, and its owner took the relay for dead.
By spending the memory for frames, he could also slow that router's link to one frame a round trip.

**Cause.** [Memory is shared by subnet](sum-of-bounds.md), and within a subnet it went to whoever asked first.

**Fix.**

- Addresses divide their subnet's shares by the same dynamic thresholds (`QueueAccount`). One alone leaves a third. When the memory for signals runs out, a subnet's heaviest address loses its links first.
- A build that finds no room for a signal is declined in an ordinary frame, of which a link may always have one. Up to 32 wait for that on each link (`OwedDeclines`). So even an attacker behind the same NAT
  cannot make a relay ignore a build, unless 32 others on that link are unanswered. [What he still can do](shared-address.md) has its own file.

**Cost.** A link is counted as 5,400 bytes and not 4,800, so a router keeps 5,600 and not 6,300. One address can have 3.6 MB of frames in flight, and not 5.4. Empty builds can now fill their address's memory for frames, which took tunnels before.

**What was considered.** If every link could always have one answer among the signals, they would take 3.2 of the 3.6 MB, and one address could then cause evictions.

**Rerun.** The case is in virtual time, and never had a run on real processes.

**Attacked,** by reading only. Owed declines are freed when their link closes, cannot take the memory for signals, and add nothing to the expedited queue. Forged sources reach only the few shares of unproven links.
Filling an address's memory for frames with empty builds harms only [that address](shared-address.md), beyond the part of the subnet's share that one address may have. Nothing new was found.
