# Founding mail hosts in a network that has just started can fail, with advice to wait an hour

    Findings: new
    Status: open
    Test: verify/harness/run router dead-bootstrap, by chance

At ccc01354, with seed 52201, `mail-hosts found --wait-minutes 2` was started together with 16 routers on busy cores, and had four cards. Within seconds of their joining it gave up:
there was no safe way, and it said to wait for an hour or more. No fault had been injected. That voided `dead-bootstrap`, and the same refusal voided `clocks`: two of the ten plans that found hosts. None of ten failed so at cf72fa38.

The refusal is on the safe side, and nothing was lost. But the command was asked to wait for two minutes, and the sentence that it uses speaks of a newsroom.

**The cause was not traced.** Its router probably joined while few relays were up, which would be like [a partition that hides the lower half](partition-hides-the-lower-half.md).

**It also failed in another way**, with seed 52203. All three hosts were online within 7 s, had heard each other, and asked to be founded. They were still empty when the command gave up two minutes later, with "The hosts are still catching up". That was not traced either.

**Mended in part.** `found` and `accept-loss` now say that there is no safe way yet, and go on for their `--wait-minutes`, 60 by default. A router forgets its witnesses after ten minutes, so by reading the guide's step then succeeds.
If the time runs out, the command gives that reason, in words about mail hosts, and no longer what it last knew of the hosts. That may explain the second failure: one greeting got through, and the router then made no more calls.
`GroupTest` shows the waiting and the reason. Neither failure was reproduced on real processes, and a young network can still cost ten minutes, so the bug stays open.
