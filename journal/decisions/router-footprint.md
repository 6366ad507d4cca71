# A router's footprint: one thread, the quick compiler and a shared start-up cache

*Begun on 2027-01-04, at `bdfe9e9`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** A router may use 20 ms of CPU a second and 80 MB of PSS at 100 packets a second, so that 40 share two
cores, and must be reachable within 5 s of its start. A quiet JVM spends more on waking up than on cryptography.

**The design.** One thread owns the router, the UDP socket and every local socket, so a message from an application costs
no hand-over between threads; only the disk has threads of its own. SQLite and the TOML parser are loaded only when used,
which `ModulesTest` guards. The heap starts at 12 MB and may grow to 192 MB. The options are in `daemon/jvm`.

**The JVM's options.** Real processes on loopback: four networks of 20 routers at once, each started with
`HOLLOWMERE_JAVA_OPTS=... ./hollowmere testnet up`. Every router held one published and one throwaway destination and
pinged another once a second. CPU is from `/proc/PID/stat` over the second half of a minute, and PSS is the median from
`smaps_rollup`. One run each, on 32 cores that other work had overloaded (load average 70 to 115), so take the CPU
figures as rough.

| options | packets/s | CPU, ms/s | PSS, MB | CPU until the network was usable, ms |
| --- | --- | --- | --- | --- |
| as shipped for `--testnet` | 96 | 16.2 | 40 | 1,225 |
| `-XX:AOTMode=off` | 101 | 17.3 | 48 | 1,470 |
| `-XX:ArchiveRelocationMode=1` | 103 | 17.6 | 49 | 1,280 |
| `-XX:TieredStopAtLevel=4` | 102 | 22.9 | 39 | 1,125 |

So dense networks use the quick compiler alone, and map the cache at a fixed address, where processes share it. A router
of a real network keeps the optimising compiler, for the day it is busy, and keeps its addresses random. In its second
half-minute it was over the CPU budget, presumably because it was still compiling; its steady state was not measured.

**The cache gained less than expected**: a sixth of the start's CPU. `-Xlog:class+load` on `card` shows 3,025 classes
from the cache and 337 from elsewhere, nearly all of them picocli's, and the method handles that bind libsodium. It is
made by a rehearsal of ten routers in one process, whenever the jars have changed.

**From a start to a reachable destination.** Five routers of a network of 20, killed and started one after another with
their saved peers: the socket was open after 0.6 to 0.8 s, and `open` answered after 2.2 to 3.6 s.

**Not met.** The JDK's `DatagramChannel` allocates an address whenever the sender differs from the last packet's, so
receiving is not quite free of allocation. Avoiding that would take a native socket.
