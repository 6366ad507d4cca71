# A peer that confirmed nothing stopped all of a destination's answers

    Findings: D4, H2
    Status: fixed
    Test: HoardingTest

**How it showed.** One visitor asked a site for long pages and acknowledged nothing. Honest visitors then waited 16 to 50 s.

**Cause.** All streams shared 6 MiB for sending. A message held its part for up to 52 s, and waiting streams were served in order.

**Cure.** `SendBudget` keeps 2 MiB more for peers that hold under 256 KiB, so one address cannot make another wait at all, and nobody
need be ended for it. If many addresses fill that too, streams that take their data too slowly to meet the deadline are ended with
`peer_full`. A stream that only waits for our own tunnels is spared, or an honest crowd on a slow line would evict itself.
All destinations of a router also share one pool for each direction.

**Cost.** A destination may hold 8 MiB for sending, not 6. Under such a shortage, an answer whose reader takes over 8 s to confirm it
may fail as `unknown`.

**What remains.** A stranger's stream gets 2 s to acknowledge something. A flood from new addresses that asks for over 4 MiB of
answers a second therefore still builds a queue. The threat model says so.

**Rerun,** on real routers. During the review's `downloads`, twenty honest visitors each waited under 0.1 s, and so did those of `unread_answers` and `unread_pages`.

**Attacked.** `FaultSearchTest` now has a router with too little memory for its four destinations, under loss and replays. In 25 seeds a quarter or more of all messages
failed with `peer_full`. None was doubled, left without an outcome or wrongly called `not_delivered`, and every pool ended empty.
