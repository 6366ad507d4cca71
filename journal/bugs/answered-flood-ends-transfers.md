# A flood that the application answers can end a stream without notice

    Findings: new
    Status: open
    Test: PlaceRenewalTest

At a crowded destination that answers its callers, such as a site or a newsroom's host, a flood can end an honest stream with `peer_full` if that has just begun a long transfer. Both ends are told, and no message is lost without a failure.

**How it shows.** Found by the author of [the cure for the other cases](places-taken-without-notice.md), in virtual time. Hundreds of the flood's streams each have an answer under way, and each answer takes a route.

**Cause.** Growth is taken back only from streams that have no message under way. The others must remember which routes their messages have taken, for promise 2. If those alone pass the bound, the streams that have grown most go at once,
and a flood can look like any stream that has not yet paid.

**To try next.** Count those routes with the memory for messages being sent. That can refuse a message beforehand, and takes back from whoever makes no progress. It needs a limit on a message's routes that is small enough to reserve: there may be 128 now, of 400 bytes each.
