# After an outage, answers on a quiet stream timed out while the two ends could talk

    Findings: new
    Status: fixed
    Test: QuietStreamTest

**How it showed.** Found by a tester of the core, on real processes. A caller opened 25 streams and left them quiet. The called router's line was down for 100 s, and the caller's for the first 40 of them.
The called application then answered on one stream every 3 s. Four answers timed out and none arrived for 56 s, while the caller's new streams took under a second. A partition of 175 s did the same. The failures were explicit, so promise 1 held. R14 did not.

**Cause.** A responder never looks its peer up, so it waits for the initiator's new leases. Those went to the responder's dead ones, so the initiator had to look it up.
With no message of its own waiting, it paused for up to 60 s between lookups, and an answer has 45 s. The probe that followed a lookup could then take the old route again, whose strikes had lapsed, and be awaited for 30 s.

**Fix.** The pause stops at 15 s for an initiator whose leases are unconfirmed, or include one that has gone. An idle stream that has timed out and finds new leases stops preferring its old route.

In virtual time, over fake tunnels, one answer was sent at the end of each of 200 outages of 30 to 229 s. Before, 64 failed. Now none does: the median wait is 8 s, and the longest 16 s.
If the responder's tunnels survive, the lookup brings nothing new and the answer waits for the next probe, as before: none failed, and the longest wait was 30 s.

**Rerun.** On real processes the same case delivered all 25 answers, the first ones 8 s after the healing. So did the partition.

**Cost.** Such a stream to a peer that never comes back makes 21 lookups and not 8 in the five minutes before it ends (simulated).

**What failed.** The first cure capped the probes' timeout at 15 s too, and left the old route preferred. Answers then took up to 31 s, and a dead peer cost 28 datagrams and not 19.
It also failed one test of guards, which turned out to [fail on most seeds without any cure](repeated-stalls-draw-guards.md).

**Not built.** One stream's lookup could be passed to the others to that peer. That would shorten the wait only for a caller that happens to open another stream.

**Attacked.** A second reader reran the first case on real processes: all 25 answers arrived, the first ones 9 to 11 s after the healing. The rest was only read. The extra lookups take the same tunnels and rules as the others.
Their pace tells a replica that some caller of a silent address has replaced a tunnel, or has leases unconfirmed. It does not tell which caller, and the called side can learn as much by sending to the leases.
Whoever holds a replica and cuts a suspect's line sees the lookups resume within about 15 s and not 60 s, which dates the healing more closely. With a message waiting it was already 3 s. No test was made weaker.
