# Filling addresses with streams showed which shared a router

    Findings: new
    Status: fixed
    Test: SharedMemoryTest, RoleTest, CrowdedSiteTest

**How it showed.** A stranger who knew three addresses could learn whether they were all on one router, by opening thousands of streams to each.

**Cause.** [The streams of all destinations shared one pool](idle-streams.md), and a destination publishes when it is crowded. With two full, a third
was crowded early. That took about 5,500 session inits, or 11 MB, for each, and the answer had no noise. The pools for messages, handshakes and the windows of byte streams could be probed likewise.

**A first try** gave each destination 15/32 of the pool and not half. Before it, two addresses were enough. Fixed shares for all 64 destinations that a router may have were rejected: each would get 130 streams, and less memory
for messages than one of 1 MiB. So were shares that follow the number of open destinations, which would tell that number.

**Fix.** A router publishes at most `--max-addresses`, which is 3, and refuses one more. `StreamPartitions` gives each its own pools for streams, messages and handshakes, and `ByteDestinations` its own windows and sockets.
The parts take the memory that a relay needs for tunnels and records, since [a router with secret addresses is no relay](relay-restart-unmasks.md). So an address has room for as many streams as before.

With `--max-addresses 0` any number share, as before. So they do with `--public-location` or `--testnet`, where all locations are known, and so the lab and the audit are unchanged.

**Cost.** A fourth site, mailbox or SAM session needs the option, and a fifth a larger heap or 0. An address has about 6 MB for handshakes, where it could have 20, and two thirds of the windows. Unpublished destinations have half of the streams.

**Elsewhere.** [Unpublished destinations still share](visitors-share-memory.md). [Restarts, guards and the line](../../docs/threats/traffic.md#two-destinations-on-one-router) link any two, though more slowly, and so do the queues to a disk or an application that is behind.

**The test** of three addresses now has the shipped heap, since one of 64 MB holds a single part. The earlier test is kept unchanged, for the open bug. The attack was not run on real processes.
One run of `record unlisted` failed because its routers want five addresses and were allowed four: whichever opened last after a restart was refused, once a mailbox. So the limit must cover all that a router hosts, and a number that the heap cannot hold now stops the start.

**Attacked.** By reading, no pool is left that two published addresses share. But the limit let [a mailbox lose its place](mailbox-loses-its-place.md).
