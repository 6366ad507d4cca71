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

## Tried again

That third plan failed for a fault of the judge, which counted messages to a router that was isolated behind NAT, so the exception was taken out once more, at 2e11ce36. These are the fault search's plans with few relays.

| | plans | failed with the exception | without it |
| --- | --- | --- | --- |
| from seed 430000 | 120 | 0 | 0 |
| from seed 440000, with `--unlisted` | 250 | 4 | the same 4, and one more |

In that one, `--seed 443686 --redrawn 1 --unlisted`, 10 of 13 messages to one destination timed out while four relays were up. So the exception stays.

**It is forced among three relays.** This is for a second reader. They are a guard G, a middle hop M and a far end F, so every tunnel of an unlisted router is G, M, F. If M is the only floodfill, every lookup and publication has its middle hop as the recipient.
To use F as the middle hop would make M a far end, for this router alone and on the word of whoever lets it see only those three. To wait for F to become a floodfill fails promise 4 if its operator has forbidden that.
Among four or five it is not forced, but each destination would need its far ends in both orders, and a refusal decides the order.
