# When a peer's gateways were full, messages timed out and were not refused

    Findings: Q3
    Status: fixed
    Test: FullGatewaysTest, OutgrownTunnelTest

**How it showed.** In a simulated network with no relay wide enough for a large tunnel, 3,880 of 7,675 messages timed out, 52 s after they were accepted.

**Causes.** The destination kept two small tunnels, since it reckoned 120 cells a second for each. A new stream that was told
"busy" went on accepting messages and repeating its session init for 52 s. And nothing limited what all of a sender's streams to one peer accepted together.

**The first cure** was enough for the review's case, but not for three times its load.

- A destination whose inbound tunnels report queues, and which can get only the smallest class, builds one for every 15 cells a second.
- A new stream to a busy peer accepts one message, and fails with `peer_full` if every try for 9 s has met a busy gateway.
- An open conversation accepts no more while its oldest message is over 2 s old and a gateway reports a queue. Applied to transfers too, that failed `LoadTest`.

A trace of the remaining timeouts showed why. A sender had several streams to the peer, and whenever one had room it accepted its application's whole backlog, up to 30 messages.
They were then sent ten times over, until the senders' own tunnels were full too.

**The second cure** is `AdmissionWindow`: after a "busy", all streams to one peer share a limit on the bytes that have yet to arrive. It halves while messages are late, and at its least it is closed for a while.
So the excess waits in front of `send`, where it is refused after 55 s and has certainly not been delivered. [The protocol](../../docs/protocol/streams.md#congestion-and-overload) has the rules.

| simulated, three times the load on that address, seed 1 | confirmed, of 22,759 | streams that timed out | periods that `CollapseCheck` flags |
| --- | --- | --- | --- |
| the first cure | 4,875 | not counted | 4 |
| each stream stops at "busy", and rests afterwards | 4,451 | 426 | 4 |
| a window from the first late message, lifted after 20 s | 7,628 | 196 | 3 |
| a window from the first "busy", lifted after 45 s; late is 2 s | 13,788 | 3 | 0 |
| **the same; late is 4 s** | 14,593 | 10 | 0 |

The second row passed the unit test, which had one stream for each sender. In the third, all that had waited was accepted at once when the window was lifted. With 2 s, one sender used too little of a narrow gateway in `LoadTest`.

**Cost.** A peer that fills a destination's gateways can make it build up to 16 inbound tunnels in a narrow network. A first message that would have arrived after 9 s of "busy" fails.
After one "busy", a conversation's window must grow again, by half in each round trip.

**Attacked.** One lying gateway [could fail first contacts](busy-gateway-fails-first-contacts.md), which is mended. So is its [holding the window shut](window-counts-the-application.md) before a slow application,
and the [`timeout` for a send that was never accepted](unaccepted-send-timed-out.md).

**Rerun.** Seeds 2 and 3 of the table's case have no flagged period either. The review's own case, on seed 1, confirms 7,415 of 7,675 against 7,265 just before, and times none out. Nothing was run on real processes.
