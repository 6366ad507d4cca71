# Strangers captured a router whose bootstrap peers were silent

    Findings: K4
    Status: fixed
    Test: UninvitedPeersTest

Three floodfills that were on no list dialled a starting router. After 4 s it was ready, with only their relays, and a clock that was an hour wrong. This is also finding 17 of [the review](../reviews/internal-reviews.md).

**The cause.** Any caller became an introducer while there were under nine, and a floodfill that called went into an empty table. Only the first router of a network needs that.

**The fix.** Only a *founder* takes callers before it has joined: a router with no saved or bootstrap peer, or one that is on its own bootstrap list. No other ever makes a caller an introducer.

**The cost.** A router whose introducers are all dead no longer rejoins because somebody happens to dial it. It needs a peer backup or a new card, as a wiped one does.
A founder can still be captured while the other founders are silent, which the threat model says.

**What was run.** The test failed before and passes now. `sim --explore`, 200 seeds from 77000000: none failed. The attack was not run on real processes.

**Attacked.** By reading only. Before it has a table a router takes nothing from a caller, and the vote drops what a caller adds to a provisional one, unless the router has become a floodfill meanwhile.
