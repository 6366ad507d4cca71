# A flood that the application answers can end a stream without notice

    Findings: new
    Status: fixed
    Test: PlaceRenewalTest

At a crowded destination that answers its callers, such as a site or a newsroom's host, a flood can end an honest stream with `peer_full` if that has just begun a long transfer. Both ends are told, and no message is lost without a failure.

**How it shows.** Found by the author of [the cure for the other cases](places-taken-without-notice.md), in virtual time. Hundreds of the flood's streams each have an answer under way, and each answer takes a route.

**Cause.** Growth is taken back only from streams that have no message under way. The others must remember which routes their messages have taken, for promise 2. If those alone pass the bound, the streams that have grown most go at once,
and a flood can look like any stream that has not yet paid.

**The cure.** While places are sold, a message holds its stream's growth in the memory for messages, from the moment that it is accepted: what the stream has gained without paying, and a route for each fragment and one more, up to 24.
That memory can make a message wait, and takes back from whoever makes no progress. So sending no longer overdraws a place, and the streams that are ended are those whose peers have made them grow in some other way.
The test now has answers of four sizes, and a flood that passes the bound. Without the cure, those of 50 kB and 1 MiB are ended.

**What it costs.** At a crowded address a short answer holds about 2 kB until its receipt, where it held 260 bytes, so some 4,000 can be under way at once. Elsewhere nothing is reserved.

**What it does not cover.** A stream whose peer changes its leases more often than the reserve allows, or whose message was accepted before places were sold, can still overdraw. It then gets a notice at once, and is at risk for the round trip of its stamp.

**Not chosen.** Charging all growth to the memory for messages as it happens has no bound, since a peer causes it. Refusing a stream new routes would keep its notice from it too.
