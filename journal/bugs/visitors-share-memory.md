# Filling two unpublished destinations shows whether a third shares their router

    Findings: K24
    Status: open
    Test: SharedMemoryTest, SharedLineTest

Someone whom one router has called from three unpublished destinations, as when it visits three of their sites through SOCKS, can learn that the visits come from one router. Use separate routers for visits that must not be linked.

**Cause.** They share the pools for streams and messages, and each may have under half. [Published addresses](shared-memory-links-destinations.md) now have fixed parts. A stranger cannot reach an unpublished destination, so only those whom it calls can probe it.

**Why they have no parts.** A destination needs 16 MB for messages, and the SOCKS proxy keeps 24. Parts that are borrowed or resized show as much as a pool does.

**To try next.** A destination of the proxy sends only the short messages of byte streams, and accepts no stream. It could have limits of about 1 MB, and so a fixed part, if both ends knew of the smaller limit: a sender now assumes that 3 MB of a stream fit.
Its windows would shrink too. [The line and the CPU](../../docs/threats/traffic.md#two-destinations-on-one-router) would still link it, with noise.

**Attacked.** A second reader worked that idea through, and did not build it. Whatever is done when the pool is full, those who filled it can see, so the only cure is a limit for each destination of a 25th of the pool: about 0.7 MB in each direction.
That takes more than scaling the four limits of `MemoryBudget`. One message may pass a limit by 1 MiB, each destination has 2 MiB of overflow memory, and the windows and sockets of `Quota` are shared too. Downloads would get a third of their window.
The socket's unpublished destinations must take messages of 1 MiB, so they would still share, unless there were at most two. And two pages have a cheaper signal, which needs no memory: one uses up the proxy's allowance of new sites, and the other is refused.
The test opens streams to destinations that share a pool. A real unpublished one must be filled with unfinished messages instead.

**Tried.** A third reader gave one end of a stream a twelfth of the four limits, which is that 0.7 MB, and sent messages of 16 KB for 20 s, with at most 2 MiB outstanding. Simulated on `FakeNetwork`, three seeds each, in kB/s:

| | no loss | 1% loss |
| --- | --- | --- |
| as it is | 1,875 to 1,921 | 812 to 1,051 |
| a small receiver | 74 to 1,921 | 124 to 147 |
| a small sender | 362 to 444 | 199 to 231 |

So the window would have to shrink to the smallest limit too, and the proxy would be about a fifth as fast. The trial was not kept, since it would not have stopped the linking. The 26 parts also need about 40 MB that the plan does not have, beside the pool that the socket's destinations would still share.

**The same attacker needs no memory.** It has two of its visitors upload at once, as a page can. In `SharedLineTest`, 1 MB takes 13.6 s on a line of 1 Mbit/s, and 25.2 s if the other visitor is on the same router. That takes two sites and not three.
I believe that this much is inherent, and a second reader should check it:

1. Let `n` destinations share a resource of size `R`, be it memory, the line or the CPU, and let each be able to use `r` when alone.
2. If `n * r > R`, some cannot have `r` while the others do. A peer sees what its own visitor gets, so peers that act together see the sharing.
3. So hiding it takes `r <= R / n` for every resource at all times: for the proxy, a 26th of the line for each site, even when it is the only one. The line's rate is not known exactly, and changes.

Memory alone could be divided, at the price above. It would be worth that only in a mode that also divides the line, the CPU and the allowance of new sites.

**The argument, read again.** A fourth reader agrees with steps 1 and 2, and leaves this open. Step 3 gives the price of a cure, and does not show that there is none: an operator can state the line's rate with `--up-kbit`, and a 26th of it is slow but possible.
What is shown is that no router which lends idle capacity can hide the sharing.
