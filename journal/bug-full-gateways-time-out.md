# When a peer's gateways were full, messages timed out and were not refused

    Findings: Q3
    Status: open
    Test: FullGatewaysTest, OutgrownTunnelTest

When far more is sent to one address than its tunnels can carry, some messages on streams that are already open fail with `timeout`
after 52 s, and are not refused at once. None is lost in silence.

**How it showed.** In a simulated network with no relay wide enough for a large tunnel, 3,880 of 7,675 messages timed out.

**Causes.** The destination kept two small tunnels, since it reckoned 120 cells a second for each. And a new stream that was told
"busy" went on accepting messages and repeating its session init for 52 s, which crowded out the open streams.

**What is mended.**

- A destination whose inbound tunnels report queues, and which can get only the smallest class, builds one for every 15 cells a second.
- A new stream to a busy peer accepts one message, and fails with `peer_full` if every try for 9 s has met a busy gateway.
- An open conversation accepts no more while its oldest message is over 2 s old and a gateway reports a queue. Applied to transfers too, that failed `LoadTest`.

| simulated, one run each | confirmed | refused | timed out |
| --- | --- | --- | --- |
| the review's case, seed 1, before | 2,602 | 1,183 | 3,880 |
| only the two rules for streams | 3,023 | 3,542 | 1,100 |
| all three, seeds 1 and 2 | 7,657; 7,657 | 8; 44 | 0; 0 |
| three times the load on that address, with the tunnels and the limit of one message | 1,834 | 3,446 | 6,951 |
| the same with all three | 6,120 | 5,282 | 833 |

All rows but the first ran before transfers were exempted. Nothing was run on real processes.

**What is open.** In the last row `CollapseCheck` still flags two periods, with 8 and 12% timed out. A peer's rate never falls below a datagram
a second, which is too much from a hundred senders, and nothing ends a stream that cannot get its turn. Next, try a lower floor, or let the
destination lower its share when its gateways are full of *authentic* traffic. Renaming those timeouts `peer_full` would only hide them from the checker.

**Cost.** A peer that fills a destination's gateways can make it build up to 16 inbound tunnels in a narrow network. A first message
that would have arrived after 9 s of "busy" now fails.

**Attacked.** One lying gateway [could fail first contacts](bug-busy-gateway-fails-first-contacts.md), which is mended. The table was not measured again after that.
