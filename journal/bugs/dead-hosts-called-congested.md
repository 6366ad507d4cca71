# A mailbox whose hosts are dead blames congestion, and answers 56 s after a restart

    Findings: new
    Status: fixed
    Test: HostedMailTest

This breaks promise 4 (R41), and gives a wrong reason. Nothing was lost.

At ccc01354, in `verify/promises/router/record nat --seed 52201`, nine of 18 routers were killed, all three mail hosts among them. A router behind NAT then restarted with an empty disk. Its plain address was reached after 13 s. For its mailbox:

| seconds after the start | |
| --- | --- |
| 3 | The application asks to `open` it |
| 12 | The first probe that does not get `peer_restarted` is sent |
| 30 | The log says "The way to the mail hosts is congested", and advises sending less |
| 44 | `open` fails with `no_capacity`. The application asks again |
| 56 | The waiting probes get `mailbox_unavailable` |
| 85 | So does the second `open` |

The documents promise that refusal within 45 s of the start, to senders within 30 s, and to `open` within 40 s.

**The cause, by reading.** A host that is unreachable counts as slow, and not as down, if `StreamNetwork.isSlow` says so. It does, even for a host that it has never heard, while the calls are held back by `relays` or the `line` and no lookup has said `not_found`. Mail then waits for as long as it has, which is [the cure for false refusals](hosted-mailbox-refuses-while-hosts-serve.md).
But congestion shows nothing about whether the hosts are up. Why this router saw congestion was not traced: the lines had no limit, and the cores were saturated.

No rule of the checker asks whether `no_capacity` is true, so only the time was reported.

**Fix.** Only being heard shows that a host is up: a response, or its router's acknowledgement of any part of a request. Congestion now only stretches how long ago that may have been, from 10 s to the probe's 25 s.
After a probe that found the hosts slow, the next ends when their silence reaches 25 s, so the 30 s hold whenever they die. If the way is congested, the refusal says that the router cannot tell whether the hosts are up.

**What it gives up.** Hosts that serve, and of which not one acknowledgement gets through for 25 s, cannot be told from dead ones, and senders then get `mailbox_unavailable`. That is also what a router says when it is cut off from them.

**Tests.** `deadHostsAreNotCalledSlowBecauseTheLineIsFull` and `hostsAreSlowOnlyUntilTheyHaveNotBeenHeardForAWholeProbe`.
