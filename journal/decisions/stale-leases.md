# Stale leases

*Begun on 2027-01-04, at `d17bd17`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** A lease names a tunnel for up to ten minutes. If it is left standing when the tunnel dies, senders keep using it, and when both of a
destination's leases are dead nobody new can reach it.

Promise 3 already bounds how long a *superseded* record can be served: a record proves its own freshness, so 24 s after the owner stops renewing it, it is
gone from every cache. What is left to choose is how soon the owner supersedes it. Rivals are in `e039d4e`; see [trade-offs](../measurements/trade-offs.md).

`storm`, 1,000 simulated routers, seeds 21, 22 and 23, about 59,000 lookups each:

| design | dead lease p99, s | lookups with all gateways dead | failed, of 490,000 | worst minute's p99, ms |
| --- | --- | --- | --- | --- |
| `standing-leases`, the baseline | 406, 396, 374 | 2,554, 6,082, 8,105 (of 111,000) | 23,824, 25,231, 25,373 | for ever |
| `withdraw-at-renewal`: within 8 s | 12.2, 12.4, 12.3 | 23, 58, 88 | 0, 0, 0 | 2,894, 3,028, 3,351 |
| **within 1 to 4 s** | 8.9, 9.1, 8.8 | 67, 34, 233 | 9, 0, 0 | 3,380, 3,276, 3,830 |
| `withdraw-at-once` | 7.0, 7.1, 7.1 | 379, 83, 134 | 0, 0, 0 | 4,089, 3,251, 3,811 |

![lookups that name only dead tunnels](../plots/stale-leases.svg)

On 500 real processes the baseline gave 278 s and failed 12,053 of 73,319 messages; withdrawing within 4 s gave 9.1 s and failed 4.

**Sooner is not simply better**, which was not expected. The lease goes sooner, but more lookups find nothing alive, and the worst minute is longer. A likely
reason, not tested: a set that is published at once names only the one survivor, which in a storm may be dead and not yet noticed, while one that waits a few
seconds already names the replacement. The middle choice is kept because it is the latest that meets the target of 12 s, and because a random delay tells a
guard that kills a tunnel a little less. The next thing to try is to wait for the replacement, but no longer than 6 s.

**A mistake in the first baseline.** It failed 93,000 to 119,000 messages, because it also left standing the leases of tunnels that their owner had retired and
closed. I2P does not do that. The figures above are with `INBOUND_LINGER_MILLIS` raised to ten minutes in that commit, so that only deaths count.

Senders do the rest: a bounce or silence moves a stream to another gateway, a second silence looks up again, and peers in a conversation are sent new leases.
An address that nobody hosts fails as `not_found` in about 1.2 s (p99 3 to 5 s in `hostile`), for six to eight requests, and three more where there are fronts.
`RoutesTest` has a case for each of the senders' rules.

**A flood of such lookups** costs the network about 215 packets each, and other people's messages little time. On `everyday` at 400 simulated routers with 60 floodfills (150 s, seed 5, `7554850`),
`--set traffic.dead_share=10` makes ten for every real conversation. They failed as `not_found` in 1.2 s (p99 2.2 s, the slowest of 49,800 in 8.1 s). Real messages' p99 went from 1,370 to 1,395 ms and none failed;
a floodfill's heap went from 1.0 to 1.15 MB. But a router sent 259 packets a second, not 80.
