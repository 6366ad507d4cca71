# Filling two unpublished destinations shows whether a third shares their router

    Findings: new
    Status: open
    Test: SharedMemoryTest

Someone whom one router has called from three unpublished destinations, as when it visits three of their sites through SOCKS, can learn that the visits come from one router. Use separate routers for visits that must not be linked.

**Cause.** They share the pools for streams and messages, and each may have under half. [Published addresses](bug-shared-memory-links-destinations.md) now have fixed parts. A stranger cannot reach an unpublished destination, so only those whom it calls can probe it.

**Why they have no parts.** A destination needs 16 MB for messages, and the SOCKS proxy keeps 24. Parts that are borrowed or resized show as much as a pool does.

**To try next.** A destination of the proxy sends only the short messages of byte streams, and accepts no stream. It could have limits of about 1 MB, and so a fixed part, if both ends knew of the smaller limit: a sender now assumes that 3 MB of a stream fit.
Its windows would shrink too. [The line and the CPU](../docs/threat-model.md#two-destinations-on-one-router) would still link it, with noise.
