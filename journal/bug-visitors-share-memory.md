# Filling two unpublished destinations shows whether a third shares their router

    Findings: new
    Status: open
    Test: SharedMemoryTest

Someone whom one router has called from three unpublished destinations, as when it visits three of their sites through SOCKS, can learn that the visits come from one router. Use separate routers for visits that must not be linked.

**Cause.** They share the pools for streams and messages, and each may have under half. [Published addresses](bug-shared-memory-links-destinations.md) now have fixed parts. A stranger cannot reach an unpublished destination, so only those whom it calls can probe it.

**Why they have no parts.** A destination needs 16 MB for messages, and the SOCKS proxy keeps 24. Parts that are borrowed or resized show as much as a pool does.

**To try next.** A destination of the proxy sends only the short messages of byte streams, and accepts no stream. It could have limits of about 1 MB, and so a fixed part, if both ends knew of the smaller limit: a sender now assumes that 3 MB of a stream fit.
Its windows would shrink too. [The line and the CPU](../docs/threat-model.md#two-destinations-on-one-router) would still link it, with noise.

**Attacked.** A second reader worked that idea through, and did not build it. Whatever is done when the pool is full, those who filled it can see, so the only cure is a limit for each destination of a 25th of the pool: about 0.7 MB in each direction.
That takes more than scaling the four limits of `MemoryBudget`. One message may pass a limit by 1 MiB, each destination has 2 MiB of overflow memory, and the windows and sockets of `Quota` are shared too. Downloads would get a third of their window.
The socket's unpublished destinations must take messages of 1 MiB, so they would still share, unless there were at most two. And two pages have a cheaper signal, which needs no memory: one uses up the proxy's allowance of new sites, and the other is refused.
The test opens streams to destinations that share a pool. A real unpublished one must be filled with unfinished messages instead.
