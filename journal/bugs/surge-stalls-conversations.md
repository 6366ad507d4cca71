# A surge stalled conversations

    Findings: K15
    Status: fixed
    Test: OverloadTest, CongestionStateTest, FairFrameQueueTest, CellSenderTest

**How it showed.** When 70 new destinations sent long messages through 20 relays of 2 Mbit/s, other people's messages took 10 to 50 s, and 2 to 8% of them timed out on real processes (R45).
Nearly all were from one or two routers whose line was full. The audit's `overload` plan could fail `goodput_holds`. The [refusals](surge-refuses-ordinary-streams.md) were the other half of this finding.

**Cause.** A copy of the `surge` plan in virtual time failed in the same way, and timed every frame by router and class.

- **The crowd could not slow down enough.** Its transfers sat at their floor of 2,000 bytes a second. Seventy floors are more than the guards had left, so their queues never drained, whatever they reported.
- **Conversations then waited behind it.** A paced transfer has few cells waiting, so they are expedited. A burst of short messages is not, and each link's queues were first in, first out. On a full line
  the router's own expedited cells waited 0.4 to 0.8 s, and the others up to 4 s. A tunnel takes no more data meanwhile.
- **The worst queues were not believed.** Two tunnels' reports counted only beside a late ACK. Behind seconds of queue a new destination had no ACK at all, so it went on at full speed.

**Fix.** The floor is 250 bytes a second while a destination has over 64 KiB to send. A missing answer counts as a late one. Tunnels share each class of a link by fair queuing (`FairFrameQueue`).

| virtual time | confirmed within 5 s of a burst, of 126, by seed | 120 s of surge: conversations' p90, s | their messages that failed, of about 3,000 |
| --- | --- | --- | --- |
| before | 51, 51, 53, 101, 29, 70 | 11, 17, 27 | 0, 27, 97 |
| fair queuing alone | 96, 80, 64, 86, 81, 112 | 17, 17, 20 | 30, 0, 29 |
| the lower floor alone | 114, 118, 126, 126, 126, 126 | | |
| **all three** | 126, 126, 126, 126 | 6, 5, 8, 7, 5 | 0, 0, 0, 0, 0 |

**Cost.** Conversations are still slower in a surge, and one router's median was 31 s for ten seconds on real processes. The crowd delivers about as much as before, but slightly more of its messages time out: about half, where it was 40 to 45%.
That is [another bug](crowd-transfers-time-out.md). A relay that is in two of a destination's tunnels, and delays or drops its traffic, can now slow its long transfers eight times as much. Hardly any would have met its deadline before, either.

**What failed.** A larger share of the uplink for the router's own tunnels helped while the floor was high, and made no difference afterwards. Expediting only reserved cells on a full line was worse: under pure fair
queuing the conversation is the heaviest flow, so it gets the queue, and the crowd gets no report. [Earlier tries](../decisions/surge.md) include seniority at relays.

**Rerun.** `record surge --seed 7106`, on real processes: 43 of 2,726 ordinary messages failed before, and none of 3,039 after. With seed 7101 none of 2,429 did. `verify/audit/run overload --routers 20 --seed 2` passed.
`OverloadTest` and `LoadTest` passed on five seeds, and 60 seeds of the fault search found nothing.
Of 8 calm seeds none failed a message. One, 9320006 with `--max-routers 120`, had a p99 of four times the floor; without the cure it had up to 14 times, in two of four draws.

**Attacked,** by reading. Links never promised an order, a tunnel's builds and closes are signals, which the fair queue does not hold, and a flow's frames keep their order. Many tunnels get many shares, but each had
twelve frames in the old queue too. The order of frames is encrypted, and a neighbour could time the old queue as well. A relay that pins transfers at the floor could already make every newsroom chunk of 256 KiB fail at the old one.
One fault was mended: a frame that outlived its tunnel kept the tunnel's share, so the smallest frames could take a fifth more than they were charged.
