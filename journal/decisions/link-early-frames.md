# Frames before the handshake is answered

*Begun on 2027-01-04, at `c568016`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** The hop from one tunnel's end to another's gateway is usually a new link, so a handshake's round trip would be
added to most first contacts. Noise NK can carry data in its first message, but only one packet of it, open to replay, and
readable by whoever later takes the responder's disk.

**Choice.** The handshake stays plain NK, so that another library can check it. Every packet repeats the initiation (89
bytes) in front of an ordinary transport packet, whose key also depends on a key that is only in the responder's memory. Any
one packet is enough to start the link, a whole window of 40 can go, and the usual acks repair losses. The price is one
more key agreement on each side.

**Figures.** Virtual time, on the test network of `core.link`: 100 ms round trip, 5 ms jitter, 2% loss; 3,000 dials, each
timed from `dialApart` until its one frame arrives. `HandshakeTest` pins the lossless cases.

| | median | p99 |
| --- | --- | --- |
| contact without an early key | 158 ms | 360 ms |
| with one | 53 ms | 253 ms |

The p99 is one lost packet and the 200 ms first timeout. That repeat carries the frame again, which is wasted on paths
longer than 200 ms, and saves a round trip when the packet really was lost.

Real time, shared machine: a handshake with one frame takes 400 to 440 µs of CPU for both ends together, and an idle link
takes 700 bytes of heap at each end, with its table entries (12,000 links, compact object headers).

**A trap.** Refusing only the early frames of a replayed initiation is not enough. If the first link was evicted before its
response arrived, an honest dialler repeats its initiation, hears "not taken", and sends the frames again. So a remembered
id gets no answer at all, and a dial expires long before the memory does.
