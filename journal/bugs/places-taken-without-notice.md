# A flood could end some streams before they could pay

    Findings: new
    Status: fixed
    Test: SharedMemoryTest, PlaceRenewalTest

**How it showed.** Found by the second reader of [the sale of places](flood-ends-paused-streams.md), in virtual time. A flood of streams that grew ended an honest one that had just begun a long transfer. With `--max-addresses 0` or `--public-location`,
a flood at three addresses of one router also ended streams that paused. Both ends were told `peer_full`.

**Cause.** Places are sold with 10 s of notice, but the bound on memory cannot wait. Two things were never refused: the growth of an open stream, and a newcomer at a destination that held less than its
share of a common pool. When either passed the bound, streams went at once.

**Fix.**

- *Growth is taken back.* What a peer can make a stream grow by is routes and records, which it does not need while it has no message under way. When the bound is passed, all such streams that have not paid for their growth forget it, and keep their places.
- *No newcomer overfills a pool.* A destination's bound is its limit, or what it holds and what is free if that is less. It sells places from 15/16 of that and stops at 63/64, so the larger stop first and a quiet address finds room.
  One that is short asks the largest to send notices. This replaces the rule about full shares.

**Attacked,** by its author. Each has a test.

| attack | answer |
| --- | --- |
| Flood five addresses, and race a quiet one for each freed place | The thresholds leave a part of what is free to the smallest |
| Fill the pool by growing, which is free, so that a quiet address has no room | Other destinations' unpaid growth does not count against a newcomer |
| Pay for a few heavy streams, and so buy the room that is kept for growth | While the places are full, a stream shrinks before its payment counts |
| Have the application answer on every stream | [Open](answered-flood-ends-transfers.md) |

**What lost,** on paper. Refusing all growth would keep a message on a route that has died. Reserving the largest stream's room for each would divide the number of places by ten.

**Cost.** A stream that has shrunk has forgotten which routes failed, as a new one would not know it. In a pool that floods have filled, a smaller destination sells places too, and its newcomers may wait 10 s or its own `connect` be refused, where both used to succeed at once.

**Attacked** by a second reader. Two minutes of the siege on real processes, with all six attacks, served all 120 messages and 24 visits. Shrinking and the common pool were only read, and no fault was found.
Three tests had [stopped reaching eviction](../reviews/changed-tests-transfers.md), and reach it again.
