# Byte streams hung under heavy load and faults

    Findings: new
    Status: fixed
    Test: OverloadedConnectionsTest
    Found by: a model running the review's `load-faults.py all 2 240 4000`, at about e03e2dc4

Relays of 4 Mbit/s were killed, paused and cut off under heavy load by the socket, SOCKS and SAM, on three busy cores. 42 readers of byte streams got neither their data nor a reset for 200 s, which the script counts against R52.

**A wrong guess** was that byte streams had just lost their own windows to [the one admission](../decisions/one-admission.md). The script hung 25 readers at 353d3c74, before that change, and 26 at fe39cb7e.

**Traced** at fe39cb7e, by logging every read, on cores that a simulation shared. 124 of 2,754 connections hung. No byte was lost or altered, and no cut stream looked complete.

- Both routers of each were alive. The script offers over twice what its relays carry, for six minutes, and one site's destination had 350 connections waiting for 1 to 8 kB/s.
- In 21 connections, no byte moved in either direction for 120 to 143 s.
- In most of the 124, the reader waited for an answer while its own request still crawled to the other end, at 50 to 300 bytes a second.

Whole routers in virtual time, with the same load and the real `ByteStream`, do the same. With no fault and no messages beside them, 5 of 896 connections still hung.

**Cause.** A message waits for admission for 55 s at most, but a byte stream's frame waited without limit. Nothing limited how many connections waited, either, and each sent a short frame whenever it could, so all crawled and none finished.
Idle connections also asked for room for a full frame, and were given turns that they did not use.

**Fix.** A connection that has had no room for 90 s is reset. Once 32 connections to one peer get under 1 kB/s, later ones to that peer wait for them (`WriterQueue`). An idle one asks for nothing.

| whole routers in virtual time, one run each, about 2,500 connections | readers silent for 200 s | of them, behind a request under 100 kB | refused or reset |
| --- | --- | --- | --- |
| before | 561 | not counted | 696 |
| the limit of 90 s alone | 199 | 150 | 1,058 |
| and later ones wait behind 32 slow ones (a draft, which forgot after each frame that it was slow) | 162 | 105 | 943 |
| that draft, behind 8 | 60 | 21 | 1,002 |

Eight was not kept. It would reset a browser's connections on a line of 128 kbit/s, where all of them now finish.

**What the script still counts.** It calls a reader hung after 200 s without a byte, even while that connection's own upload of 2 MB is moving. To pass, a router would have to reset every connection that gets under 10 kB/s, and so every second download on a narrow line.
A second reader agreed that this is no hang. In its place, a direction that has bytes pending must move within 200 s, and every connection must have ended by the script's last wait.

**On real processes,** once, at 55cc50383, with readers that never give up: of 2,280 connections none stood still for 200 s, and the longest standstill was 148 s. The script's own rule would have counted 44. No other rule broke.
But 21 had not ended, which is [a bug of its own](long-connections-crawl-in-overload.md). And 340 were refused as they connected, for lack of room, where the traced run had under 100.
