# Acks, keepalives, dead neighbours and roaming

*Begun on 2027-01-05, at `1c9ee8c`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

Everything here is simulated. On `everyday`, over half of all packets were acks and keepalives.

## Acks

`everyday --routers 300 --duration 120 --set warmup_s=60`, one seed. A *turn* is a wake-up, which costs a real router about as much as a packet does.
The old links sent 70 packets a second here, with a p99 of 1,389 to 1,427 ms. The rows come from working copies with switches that were not kept.

| a receiver acknowledges | packets a second | turns a second | p99, ms |
| --- | --- | --- | --- |
| at once | 61.8 | 57.7 | 1,388 |
| after 20 ms | 52.9 | 66.7 | 1,430 |
| **with any turn after 8 ms, and at 20 ms at the latest** | 54.1 | 56.7 | 1,402 |
| the same, with 15 and 50 ms | 53.0 | 53.2 | 1,410 |

On the version before, a plain delay of 20, 50, 100 and 250 ms gave 55.5, 54.2, 53.4 and 52.1 packets, and p99s of 1,362, 1,381, 1,420 and 1,525. Most cells travel alone, and a lone packet
that is to be repaired quickly needs a second packet whatever the scheme. So **22 acks a second remain**, and only fewer cells can lower that. The row with 50 ms is a little cheaper, but adds 30 ms to every repair.

Numbers now travel in 16 bits, and an ack has no bitmap while nothing is missing. A bare ack went from 79 bytes to 65, and a frame's packet lost 23. A link that carries one early frame takes two packets, not three.

| `54efd2d`, then the new links alone | packets a second | bytes a second |
| --- | --- | --- |
| `everyday`, 1,000 routers, 300 s | 79.3, 63.8 | 39,930, 37,520 |
| `idle`, 500 routers, 600 s | 19.3, 13.4 | 5,160, 4,476 |

That was with keepalives every 5 s.

## Keepalives, and how soon a link fails

The plan was rare keepalives and a slow failure, with a quick *suspicion* to make up for both. It did not make up for them. A suspected tunnel is avoided, but when a tenth of the routers
die at once, 7% of destinations lose both tunnels of a direction, and must wait for new ones. Means of eight seeds: `storm` at 400 routers for 100 s, with one such kill at 60 s.

| keepalive | fails after | probes all links when one dies | p99, ms | p99.9 | packets a second |
| --- | --- | --- | --- | --- | --- |
| 5 s | 3.3 s | no | 3,980 | 8,419 | 65.5 |
| 5 s | 3.3 s | yes | 3,852 | 8,121 | 65.7 |
| 5 s | 2.3 s | no | 3,300 | 8,015 | 64.8 |
| 5 s | 2.3 s | yes | 3,138 | 7,484 | 65.0 |
| 2 s | 3.3 s | no | 3,453 | 6,661 | 68.7 |

So failure stays at 2.3 s, as it was: `real-lines` at 600 routers lost no tunnel to its stalls with either. Keepalives go every 3 s, between the two that were tried, because `idle` sent
2,033 bytes a second with 2 s and 1,839 with 5 s, against a target of 2,000. Probing all links is also what a change of address needs.

## Building before the links fail

What helps more is to build a replacement on suspicion. Two ways were built. `storm` at 1,000 routers for 110 s, with a tenth killed at 65 s, seeds 11 to 13:

| | p99 of the worst minute, ms |
| --- | --- |
| wait until the tunnel is lost (`917d3af`) | 4,110, 3,543, 3,758 |
| build at once, but only when all tunnels of a direction are stalled (not committed) | 1,918, 2,894, 2,542 |
| **replace any tunnel that stays stalled** (`c4010f6`, run at `9b4f0ec` with the other changes of that hour) | 2,140, 2,499, 2,749 |

They tie, so the one that was already in stayed. The other also published at once when only stalled leases were left, and that failed `OverloadTest`. In five seeds at 400 routers,
four builds at once gained nothing over two, and nor did preferring guards that answer, though traces show many builds going to dead guards, whose load is nil.
The target of 1.5 times the floor is 2,330 ms, which two of these three seeds miss.

## Roaming

In `real-lines` at 1,000 routers, 648 tunnels were lost with no hop killed, and the p99.9 was 5.8 s. With [migration](../../docs/protocol/links.md#migration) none was, and it is 2.7 s.
Unlike QUIC, a responder sends no data to the new address until it is validated. That costs a round trip, and a forged source cannot divert anything.
