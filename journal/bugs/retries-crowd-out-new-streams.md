# On a congested line, retries for peers that are away get streams to others refused

    Findings: K18
    Status: fixed
    Test: SteadyLoadTest

While relays report queues and its line has little to spare, a destination that keeps trying a few silent addresses has its streams to healthy peers refused with `no_capacity`, after 30 s.
Nothing that was accepted is lost, so promise 1 holds. R45 does not.

**How it showed.** Found by the developer who traced [the failures in a `surge`](one-lookup-paces-a-surge.md), on real processes. In that plan three routers try each restarted address once a second, from the destination that also sends their ordinary messages.
In one run such a router had 37 ordinary messages refused, which alone is over 1 in 100 of all, and it was never overloaded. In another, which kept R45, one had 10 refused.
`OpeningWindow` was limiting at every refusal that these two routers logged.

**Cause.** For promise 4, each peer that is asked for again and again gets a stream every 4 s, whatever the limits. Until the window begins, other tries can start too. Each of those streams keeps sending while it has no receipt.
They fill the line, and they count as late, so four such addresses begin [the window](lasting-overload.md). It admits streams only as fast as receipts come, newest first, and the older ones wait out their 30 s.

There is a second way to be refused, seen in those 10. An ordinary stream that happens to be the third to one peer in quick succession counts as a retry, and so is served last. But its peer's turns end 5 s after the last request.

**The test** opens a stream a second on a line of eight datagrams a second. None is refused. With four silent peers that are each tried once a second for 20 s, 8 of those 20 are.
It fails at 1e7b7c09 too, so neither pacing nor the new order of a peer's streams is the cause. In a sketch of it with no limit on the line, none was refused.

**An attempt.** While the window limited, retries started only in their turns, and took no place in it. Just the same streams were refused in that sketch, so it was not kept.
Fewer turns would slow restarts. Letting one stream try for all that wait for the same peer was not built.

**Meanwhile,** an application can keep one try open for each address, instead of starting another every second.

## With the one controller

In [the one controller](../decisions/one-controller.md) a surge of retries holds back only retries, and each peer is judged by its own load. The test passes with the same workload and limit. Its class has a new name.
