# A flood from many addresses could end streams that pause

    Findings: new
    Status: fixed
    Test: IdleStreamsTest, PlaceRenewalTest

**How it showed.** In the test, 5,500 small datagrams and 300 session inits ended a stream that had paused for about 10 s. Both ends were told `peer_full`.

**Cause.** A full destination [ended its idlest streams](idle-streams.md). But any new fragment made a stream the least idle, and cost nothing.

**Cure.** While places are crowded, only [a payment](flood-of-new-streams.md) counts. `AcceptedPlaces` sends a notice to the streams that are first to lose, and their
initiators renew them at the price of a new stream. A newcomer takes only the place of a stream that has left its notice unpaid for 10 s, or whose peer holds a sixteenth of all.
[The protocol](../../docs/protocol/streams.md#places) has the rules. Three of them answer attacks on the first design, and `PlaceRenewalTest` has each:

| attack | answer |
| --- | --- |
| Pay for every notice, so that newcomers find no place | Renewals and new streams share one rate, and notices go out at twice that |
| End the streams before their notices run out, and take the places again while they are free | Places stay on sale for 20 s after they were all taken |
| Make the streams heavy with routes, so that others must go at once | Those that have grown go first, and get a notice at once. A place that is sold includes ordinary growth |

Notices were first counted by the stream. Light streams then freed places no faster than they were sold, so the price stayed low and newcomers timed out on 3 seeds of 6. They are now counted by the room that they free.

**What lost,** on paper. Sparing all streams that were used in the last minute lets the same flood keep every newcomer out. Counting only whole messages costs the attacker nothing,
and would end slow uploads. Cheaper idle streams only make the flood take longer. Seniority goes to a flood that came first.

**Cost.** Two new cloves; an older router ends its stream when it gets a notice. When a flood begins, newcomers may wait 10 s. A stream that has been idle for ten minutes does not pay.
An honest crowd of more active streams than fit now keeps its places and bids against newcomers, where it used to lose the idlest.

**What remains by nature.** A flood that [outbids a stream](flood-of-new-streams.md) ends it.

**Rerun.** The original test, and the siege, whose flood has only one address. No flood from many addresses was run on real processes.

**Attacked.** A cheap flood could still end streams, by [pulsing the price](pulsed-price.md) or [by growing](growth-ends-light-streams.md), and a peer's notices could [stop its caller's other work](notices-starve-other-work.md).
Those are mended. So are two cases of [places taken without notice](places-taken-without-notice.md), and [a third](answered-flood-ends-transfers.md) is open. The fuzzer reached only the parser of the new cloves, and now has the target `places`.
