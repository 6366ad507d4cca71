# One busy machine

*Begun on 2027-01-04, at `1781f47`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

Real processes unless it says simulated, on virtual machines whose speeds differ up to twofold. [The lab's guide](../../docs/lab.md)
describes `./hollowmere lab busy`.

| target | measured | |
| --- | --- | --- |
| a relay forwards 100,000 cells a second on one core | 63,000 to 79,000 | **missed** |
| and allocates nothing for a cell | 1.4 to 2.2 bytes a cell, nearly all for credits | met |
| a destination takes 10,000 messages a second | 40,200 | met |
| and 1,000 first contacts | all of 20,000, p99 9 ms | met |
| a mailbox confirms 5,000 a second | 61,300, on a virtual disk | met |
| a transfer gets 60% of a home uplink | 68% once under way; 50 to 64% over its first minute | met after 10 to 35 s |
| a chat beside it stays within 1.5 times its p99 | 0.90 to 1.04 times | met |
| start to reachable, median under 5 s | ready in 2.3 s, or 3.3 s after a restart, when the first probe gets through at 6.6 s | **missed** by probes |
| 80 MB with the tables of 40,000 routers | 66 MB | met |
| no growth in an hour | it grew, over 40 minutes; one cause is mended, but the median still rose over 25 | **not shown** |

## The relay

`lab busy relay --seconds 4`: 100 tunnels on 200 links through one router's thread, over loopback, and then a bare Java UDP echo
under as many peers. Alternately, on 32 cores that ran nothing else:

| version | cells a second | bytes allocated a cell | echoes a second | share of the echo |
| --- | --- | --- | --- | --- |
| `487074b` | 57,762, 61,497, 60,540 | 432, 195, 517 | 96,922, 140,297, 133,313 | 60, 44, 45% |
| `6b5a9d5` | 71,803, 79,020, 63,258 | 1.9, 1.4, 2.2 | 133,165, 140,192, 87,319 | 54, 56, 72% |

At first `perf` put 45% of the thread in libsodium (a link's open, a layer's open, a link's seal), 38% in the kernel and 15% in Java.

- **`recvmmsg` and `sendmmsg`** gave 72,157 and 74,050 cells a second against 62,385 and 63,625, on another machine, and are rid of the
  address that the JDK allocates for each packet. A Linux router changes to them only once it is busy.
- **Cells that wait for credit** were copied to new arrays, and at saturation many wait. Their room is now used again, and the links' pool
  of frames may grow four times as large.
- **Some 100 of the first row's bytes were the measurement's fault.** That relay was alone, so its test of reachability never ended.
- **UDP segmentation offload was not built.** It might close the gap here, but only because these peers send in bursts; a real relay's
  packets for one neighbour are seldom together. For the same reason acks are rarer here, about one packet in twenty, than they would be there.

What is left is three passes of ChaCha20-Poly1305, none of which can go. On a faster but shared machine the best run was 89,000.

## One destination

In a testnet of 20 on 8 cores, one run each: `lab busy contacts DIR/19 DIR/18 DIR/17 DIR/16 DIR/15 --rates 200,1000,1000 --seconds 10`, and
`scripts/Flood.java` with two senders of 200 bytes. Each first contact is a new stream with its own key exchange, but they came from
only four destinations, so lookups were mostly cached. Nothing needed mending.

## A transfer starved the chat beside it

`lab busy transfer`, for three pairs of routers behind NAT at once, in a running `bench scenarios/everyday.json --routers 100`. The chat is
300 messages at 5 a second, between other destinations on the same two routers.

| | uplink, kbit/s | transfer under way | over the first minute | chat's p99 alone, ms | beside the transfer |
| --- | --- | --- | --- | --- | --- |
| at first | 4,000 | about 2,730 | 2,425, 2,592, 2,533 | 1,287, 1,371, 757 | 15,773, for ever (89 failed), 8,366 |
| now | 4,000 | about 2,730 | 2,353, 2,008, 2,451 | 1,088, 1,087, 1,114 | 978, 1,087, 1,130 |
| now | 8,000 | about 5,500 | 4,700, 5,126, 4,648 | 976, 569, 946 | 996, 589, 939 |

A transfer's tunnels each reserve 250 cells a second at their relays, and cells within a reservation go first. The owner applied that to its
own line too, which carries 385 in all, so a chat above its half cell a second never had a turn. The stream layer's tests have no links, and
could not see it. Now 10 cells a second of every own tunnel go first, whatever its class. Simulated, one seed each, that left `everyday` at 1,000
routers as it was (p99 1,405 and 1,394 ms), and `overload` at 100 nearly so (64,510 and 64,167 confirmed; builds peaked at 1.47 and 1.84 times the need).

The slow start, while the window opens and larger tunnels are built, was not worked on.

## Starting

The guess was that a sender with the old leases waits too long. But the history of `everyday`, simulated at 300 routers with a tenth
restarted, showed a restart to be slower than a first start before any sender was involved. In a small network most saved peers are plain
relays, which list no others, so the four lists that a router waits for came one in each round. Now it asks four floodfills at once.

| median from the start, ms | first build | ready | first probe delivered |
| --- | --- | --- | --- |
| simulated, first start | 456 | 2,200 | |
| simulated, restart, before | 1,920 | 3,457 | 6,574 |
| simulated, restart, now | 726 | 2,330 | 4,710 |
| `bench`, 100 routers, first start | 927 | 2,318 | |
| `bench`, restart, now | 1,456 | 3,346 | 6,605 |

The two simulated runs differ by a few other commits too. That `bench` was harsh: a fifth restarted within 40 s, amid churn of 400% an hour. Probes are 2 s apart, and one that went to the old leases fails with
`peer_restarted`. It cannot be sent again to the new incarnation, since a gateway's bounce does not prove that the old one never had it.

## Memory

`lab busy tables` runs 2,400 floodfills in one process, and a router process with four idle destinations beside them. It shared pages with no
other router. Its PSS was 64.6 MB among 100 floodfills, 64.9 among 1,200 and 65.7 among 2,400; with a real router's JVM options, 65.2. These were read in its first minute.
The first tries failed, because floodfills that have all just joined fill 8 cores with handshakes; the tool now waits for them.

**Growth.** `bench scenarios/everyday.json --routers 60 --duration 2400`, so 40 minutes and not an hour, before the changes above:

| minutes | 0-5 | 10-15 | 20-25 | 35-40 |
| --- | --- | --- | --- | --- |
| median PSS, MiB | 38.3 | 39.7 | 40.6 | 41.7 |
| largest, a floodfill | 40.6 | 44.9 | 49.0 | 55.8 |

That is a straight line, and steepest where the traffic is. A toy program with 3 MB alive showed a cause: under the router's options, the serial
collector lets the heap grow to its limit of 192 MB before the first full collection. So every router would have got there in the end.
A router now looks every two minutes, and collects if its heap has grown by a quarter. In 25 minutes of the same run at `1781f47`, the largest went 42.3, 44.8, 48.2, 48.5, 48.7 MiB,
and the median 38.5 to 41.0. So the largest levelled off, but the median was still rising, and a true leak is not ruled out.

That run had no failure and a p99 of 1,492 ms, but its worst minute's was 17 s, which was not explained.

## Later: segmentation offload

A busy Linux router now hands the kernel each run of equally long packets for one neighbour as one message (`UDP_SEGMENT`). No packet waits for a run to
form. The kernel's share of the relay's thread fell from 48% to 34%. Real, `lab busy relay --seconds 5`, alternately on one 8-core machine:

| | cells a second | MB a second | bare echoes a second, just after |
| --- | --- | --- | --- |
| `cc99feb` | 72,404, 73,291, 80,203 | 82, 83, 91 | 144,323, 182,159, 153,611 |
| with offload, and still the old links | 114,054, 99,526, 109,013 | 129, 113, 123 | 200,490, 178,137, 188,898 |

The echo is the same code in both, so the machine favoured the new runs; in the pair where it did not, the gain is 36%. The warning above stands:
this helps bursts to one neighbour, as in transfers, and does nothing for a relay whose packets are spread thinly over thousands.

Again after the links and the congestion control had been rebuilt (`631d58d`), alternately, in MB a second. The lab's JVM has the optimising compiler, and a shipped router does not:

| `cc99feb`, optimising compiler | now, optimising compiler | now, `-XX:TieredStopAtLevel=1` as shipped |
| --- | --- | --- |
| 90, 79, 92 | 134, 129, 129 | 109, 101, 110 |

So the target of 110 is met with the optimising compiler and narrowly missed as shipped. About 45% of the thread is now libsodium. `openssl speed` sealed 1,111 bytes in 0.6 µs
here, against the 1.6 [measured for libsodium](../decisions/crypto-libsodium.md), so a second library is the next lead; it was not tried. Far ends still allocate for each parcel.
