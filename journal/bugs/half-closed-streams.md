# One visitor could close a site, and a site could hold its visitor

    Findings: H1
    Status: fixed
    Test: AbandonedStreamTest, CrowdedSiteTest

**How it showed.** A visitor opened 4,096 connections and did nothing, and all others were refused for good. A site that never closed its half kept its visitor's destination online, and could link all visits.

**Cause.** A half-closed stream waited for the peer's end without a limit, and no place was ever taken back.

**Fix.**
- A stream that our application has finished with is reset after five minutes without data. The proxy's five idle minutes count from when the application left, not from that reset.
- At the limit, incoming connections are reset to make room, in `FairPool`'s order: idle time multiplied by the peer's number of connections. Half-closed ones go first. There is no period of grace, since a trickle of bytes would renew it.

**Cost.** An answer that starts more than five minutes after a half-close is lost, with a reset. An attacker with a new destination for each connection can push out honest connections that are idle for longer than his own. New visitors still get in.

**Rerun.** The review's `held_slots` and `pinned_visitor` on real processes. The attacker got only 2,513 connections, since streams now have limits of their own, so that run did not reach this limit. The unit test does.

**Attacked.** A site could still hold its visitor, by giving no credit for an upload. The browser's end then lay behind unread bytes, and was never seen (`norCanASiteThatStopsReadingAnUpload`).
An initiator now resets a stream that gets under 64 KiB of credit in five minutes, so an honest upload that stalls for that long is reset too. A site that grants just that much holds a visitor until the kernel's buffer is empty, which can take hours.
