# A command that started with its network could call nobody for twelve minutes

    Findings: K16
    Status: fixed
    Test: FirstErrandTest
    Found by: the project's CI, at ca6302b1

**How it showed.** `./check` failed in CI, at the plan `router short`: `mail-hosts found --wait-minutes 2` was started together with fourteen routers, and ended with "There is no safe way to the hosts".
That is probably also the failure with seed 52203, which [the earlier fix](founding-finds-no-safe-way.md) could not reproduce.

**Cause.** In virtual time, at the same addresses, 6 of 320 such commands were still refused after 110 s. Each that was traced had drawn its guards three or four seconds after the network's start, from lists that lacked some of the lowest relays.
Five seconds later one of those guards was in the upper half. It was dropped, but it had seen the command's address, and its link stayed up for 100 s. So the refusal ended only after 710 s.

**Fix.** The router of a source, a desk or a command draws no guard until the network is 20 s old. [Nobody can make a network seem younger](../decisions/guards-of-a-new-network.md).

| the relays and the command start within | 0.5 to 8 s | 12 to 32 s |
| --- | --- | --- |
| refused after 110 s, before | 6 of 320 | not run |
| after | 0 of 960 | 3 of 480 |

In one of those three, low relays were still starting after 27 s. In the other two, one of the command's two low cards had not started, so it dialled a high one. That refusal is right, and is [the cost of a short list](three-cards-can-leave-no-way.md).
So the harness, whose lists have four cards, now founds its hosts once its relays list each other. No fault, load or limit of a plan has changed.

**Cost.** Up to 20 s, in a network whose relays have all just started. A testnet on one machine does not wait.
