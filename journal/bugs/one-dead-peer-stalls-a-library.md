# One dead peer held up a library's messages to all others

    Status: fixed
    Test: SendsAndRequestsIT.peersThatTakeNothingLeaveRoomForAnother
    Found by: a model testing b664abbb

With 16 MB waiting for a dead peer, a short message to a healthy one waited 51 s, in both libraries.

**The cause.** All peers shared one queue, which stayed just under the router's 8 MiB, so that the router's own timer for a stuck stream never started.

**The cure.** Each stream has a queue. A peer's unanswered sends may take an eighth of what is free of the router's window, or half with the first of a stream, so some is always free.

**The cost.** A stream has about 1 MiB waiting at the router, where it had 8. Seven dead peers that each hold a message of 1 MiB still leave no room for another of that length, until theirs are refused.
