# With under six relays up, a tunnel's middle hop may be its recipient too

    Findings: C2
    Status: open
    Test: FewRelaysTest.aTunnelStillKeepsItsDatagramsFromItsMiddleHop (expected to fail)
    Found by: a model reading the documents and the journal, at bac96f4a

**How it shows.** The promises said that it never is, and the protocol that it may be. Such a relay learns a lease, and which of about two guards the tunnel has. It does not learn the sender, so promise 2 holds. The promises now state the exception.

**Tried.** The exception [was made for promise 4](few-relays.md). With it taken out at ca6302b1, `FewRelaysTest` passed on twelve seeds, and so did the five plans that it was made for.
Of the 171 plans with few relays among the fault search's first 3,000 seeds, three failed. Two of them fail with the exception too: `--seed 2858 --redrawn 1` misses promise 4, and `--seed 2995 --redrawn 1` times messages out. Neither was traced.
In the third, `--seed 2 --redrawn 1`, all 18 messages to one destination in 30 s timed out, and only without the exception.

That is one plan, and it was not traced either. But the exception costs no promise, and its removal may, so it stays.
