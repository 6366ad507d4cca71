# A busy relay: fewer passes of the cipher, and runs for the kernel

**Problem.** One core forwarded 36,000 to 58,000 cells a second, where the roofline for the wire format is 170,000 to 400,000. The targets were 120,000, twice Tor's payload for each CPU-second, and 25 µs for a single cell.
With the optimising compiler, `perf` gave libsodium 35%, the kernel 34% and Java 22%.

## Results

Real processes: `lab busy relay --threads 3 --no-echo`, over loopback at an MTU of 1,500, on a quiet AMD EPYC. Old and new ran alternately, three times. All of the relay's threads count.
Old is the commit "Give a measured relay neighbours that use a router's own socket", with `-Xmx4g`, without which it refuses the tunnels. New has the shipped options.

| | old | new |
| --- | --- | --- |
| bursts, 1,000 cells a second | 57, 58, 54 | **150, 165, 158** |
| the same, Mbit of payload for each CPU-second | 443, 455, 423 | **1,135, 1,264, 1,197** |
| with the other compiler, 1,000 cells a second | 70, 87, 74 (C2) | 113, 107, 89 (C1) |
| neighbours that send one packet at a time (`--plain-sockets`) | 73, 59, 50 | 119, 92; the tool failed to start once |
| single cells (`--tunnels 1000 --gap 100`), µs | 45, 48, 47 | **33, 37, 47: a miss** |

Tor 0.4.9.11's middle relay had 596, 488 and 493 Mbit for each CPU-second, with 16 downloads at the same MTU. That was one run, on two cores of a busy machine, where one of ours gave 1,299 at loopback's usual MTU.
So twice Tor's is met, narrowly, and only between neighbours that send runs. Loopback passes a run whole, as it does Tor's TCP segments. A network card must cut and join them, and none was measured.

## Each change

In order, with C2, on four cores of a busy machine, twice. Differences of under a third are within its noise.

| | µs a cell |
| --- | --- |
| before | 21.8, 22.0 |
| one signature for most of libsodium, and null pointers as integers | 21.0, 20.6 |
| AES-GCM on links between relays | 14.9, 20.4 |
| receiving runs whole (UDP GRO) | 12.2, 17.5 |
| pools of frames that grow with the heap | 17.0, 17.4: no gain shown, and it took a ninth of the links' memory, so it was reverted after the runs above. On two busy cores, 1,000 cells a second were then 117, 159 and 130, against 161, 128 and 134 with it |
| **a run of packets for each neighbour's turn** | 8.7, 13.1 |
| only each tunnel's first frame in a link's heap | 9.4, 9.5 |

The largest gain was not foreseen. Packets arrived in runs of 17 and left in runs of 1.9, since the uplink's round robin gave each neighbour one packet. Lines under 200 Mbit/s keep those turns.

## Which cipher, from which library

One loop under C1, with no allocation in Java; the median of seven rounds, in ns.

| sealing | 1,147 bytes | 24 bytes | |
| --- | --- | --- | --- |
| libsodium 1.0.20, ChaCha20-Poly1305 | 1,383 | 418 | in use for onions, and for links without AES |
| **libsodium, AES-256-GCM, from the raw key** | 511 | 172 | chosen for links: no new library, and no native state for each link |
| libsodium, AEGIS-256 | 221 | 76 | its tag has 32 bytes, for which a packet has no room |
| Conscrypt 2.9.0: ChaCha20-Poly1305; AES-GCM | 1,427; 635 | 730; 513 | no gain, after JNI's copies |
| Netty's BoringSSL for HPKE 0.0.22, with a kept context: the same | 689; 289 | 201; 177 | the fastest, but only through private methods of an incubating library |
| the same, with a context for each call | 866; 458 | 385; 312 | |

Conscrypt, netty-tcnative and Corretto's provider export none of BoringSSL's or AWS-LC's cipher functions. The JDK's ciphers allocate 1 to 2 KB a call, and are many times slower under C1.
Onions stay ChaCha20: a choice there would tell a far end about the owner's hardware. For the same reason only relays offer AES.

## Who chooses the compiler

C2 adds about half to a busy relay, and [doubles a quiet router's memory](router-cpu-and-memory.md). A JVM cannot turn it on later, and the launcher cannot read the settings.
So a relay whose line carries 300 Mbit/s replaces its own process at its start (`FastRelay`). It does not restart when it becomes busy, which would end its tunnels just when it has most.
A relay that can have no destination gives the heap's part for crowds to tunnels: about 2,700 fit, where 512 did.

For an ordinary router's start, JDK 25's AOT cache took as much CPU as the class archive (1,007 and 1,030 ms), and 8 MB more of private memory.

## What is left

- **Bursts**, at 6 µs: ciphers 31%, Java 31%, the kernel 24%. BoringSSL's ChaCha20 would save about 0.5 µs.
- **Single cells**, at 37 µs: the kernel 42%, Java 42%, ciphers 9%. The roofline is about 12. Each is two packets in and two out, and a third of the kernel's part is loopback delivering to the neighbour.
  Java's part is spread over the first touch of each of a link's and a hop's objects, so it is probably cache misses. Huge pages showed nothing through the noise (44 and 31 µs, against 38 and 40).
  The next steps are fewer objects for each link, and fewer acks. Waiting to batch cells would spend the main number.
- **No sharding.** [No relay is drawn often enough](capacity-weights.md) to fill one core.
