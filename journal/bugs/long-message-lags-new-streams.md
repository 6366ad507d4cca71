# A stream with much to send timed out while new ones got through

    Findings: new
    Status: fixed
    Test: TransferPacingTest, SpareLeasesTest

**How it showed.** Row R14, three times, in the plan `floodfills` on seed 9232, before [the cures for two other causes](stream-misses-last-route.md). Two plans, with 28 routers, shared four cores.
The record holds no routes, so each cause below is the mechanism that fits it, and that a test then showed in virtual time.

**A message of 20 kB had not arrived after 14 s,** twice, when the floodfills were paused. Every long message of that sender was slow, to all of its peers, and no short one. About 70 kB left in those 14 s, which is
what the rate for bulk allows after one early report of congestion. That is meant. But three messages to one peer got through, one of them accepted 6 s later, while the only one to another peer did not.

While that rate holds transfers back, `SendScheduler` passes each stream over and queues it again. Each peer then came back as a new flow, in the same order, so the first got every datagram that the rate allowed.
Now the peer that has waited longest for such a turn goes first. In the test, a message of 20 kB beside a transfer to another peer never arrived, and now does.
The second of the two messages was behind 45 kB of its own peer's. It was slow by design, and then cut off.

**An open stream sent nothing more that arrived,** once, from the moment when the floodfills were killed. The length of its messages had no part in that. The receiver had replaced a lease 3 s before, and told the stream, which dropped the old one.
The cache still had the older lease set, and a retired tunnel works for 100 s, so new streams got through by it for as long as that was fresh. The open stream had already seen that version, so it asked only floodfills.
Now a stream whose lookup gets no answer takes as spares the leases that any stream has found for that incarnation in the last minute.

**Cost.** A destination keeps the leases of its last 256 lookups for a minute, where it kept only their incarnations. The fallback starts when the lookup gives up, after 9 s.
It is for a session that exists, and never answers a lookup or opens a stream, so promise 3 is not concerned.

**Wrong guesses.** The retry budget, for the first, and `PathConflicts`, for the second. Forty-five draws of whole routers did not show the second, since it needs a lease to be replaced just before.

**Rerun.** Both tests fail without their cures, and pass on eleven seeds. Sixty new seeds of the fault search passed. On real processes, `floodfills` on seed 9232 kept every row;
that shows little, since it does not fail every time.
