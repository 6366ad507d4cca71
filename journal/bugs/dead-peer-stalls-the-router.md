# A dead peer with many streams held up the whole router

    Findings: new
    Status: fixed
    Test: DeadPeerTest
    Found by: a model testing streams under load, at 4498513b

**How it showed.** Three applications had 18,000 streams each to one peer, whose router was killed. After a message on each, a fourth application's messages to a healthy address waited up to 36 s, and `status` 19 s.

**Cause.** Every stream tried every route for itself, once a second, and one turn of the router's thread served all of them. Each NACK went to up to 1,024 streams, also those that had already heard it.
And each stream that a lookup answered visited all that waited for one, even if the lease set was no newer.

**Fix.** [A few streams try for all, and every turn is bounded](../decisions/one-admission.md#a-dead-peer). On real processes the bystander now waits at most 2.7 s, and `status` 1.8 s. In a second run both were under 1 s.

**What is left.** The router still uses 32 to 36 s of CPU in that minute, as before, though no longer in one piece. It was not profiled. A fifth of the 54,000 messages fail with `peer_full` and not `timeout`, which was not traced.
