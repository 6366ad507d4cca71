# How many tunnels a router needs

2027-01-10. Simulated with stand-in cryptography, one run for each figure. It continues ["Fewer tunnels"](doing-less-on-full-cores.md#fewer-tunnels).

Design B was [later replaced](fewer-wake-ups.md#tunnels), since its single outbound tunnel made the longest waits of a storm.

## The problem

The aim is 8 to 16 tunnels a router, with the p99 of `everyday`, `storm`, `outage` and `real-lines` within 10% of 4498513b. A router of `everyday` has 3.75 addresses that all write, and had 30.

**It now has about 27, so the aim is missed by eleven.** One design reaches 15, but it chooses paths by latency, and slows `outage` by over a third.

## Four is the least for an address

| tunnel | what its far end can learn | why it cannot be another |
| --- | --- | --- |
| published, in | whose it is, from the lease set | Answers that came here would show a floodfill or the peer's endpoint [both addresses](../bugs/watching-endpoint.md). A second lease id would not help: the gateway is the same, and a few changes of gateway name the address |
| published, out | whose it is, from the renewals, or by calling it and seeing the answer | So it must never carry a call |
| second pool, out | whom it calls | So it must never carry a renewal or an answer |
| second pool, in | the endpoints and floodfills that answer | As the first row |

No tunnel can change its role either, since its far end remembers. So 16 a router leaves 15 for those four, and one spare for all. These were rejected on paper:

- **Two-way tunnels** would give two of each with four circuits, and show no far end anything new. But tunnels are one way by design.
- **A second pool that exists only during a conversation.** An address writes half of the time, so it saves little, needs seven times the builds, and every first message waits for one.
- **Spares that belong to no address yet, or are half built.** They repair sooner, but do not give the choice below, and a half-built one costs the same keepalives.

## What the second tunnels are for

In calm they are not spares. The quicker of two is used first, and a first contact crosses six tunnels. This is the p99 of propagation alone, from 60,000 draws with `everyday`'s regions.
Sizes are the published pool's tunnels in and out, and then the second pool's.

| sizes | 2 2 2 2 | 2 1 2 2 | 1 1 2 2 | 2 1 1 2 or 2 1 2 1 | 2 1 1 1 | 1 1 1 1 |
| --- | --- | --- | --- | --- | --- | --- |
| tunnels a router | 30 | 26 | 22.5 | 22.5 | 19 | 15 |
| p99 | 1,285 ms | +4% | +8% | +12% | +21% | +24% |

So however fast a repair is, 22.5 is the least within 10%.

## Design A: draw two paths, and keep the quicker

It is commit `cf90eaed` of the branch `few-tunnels`, with every variant here behind a switch. A pool of one builds two tunnels at once, in a repair too, and closes the slower.
The runs have 200 routers, and 150 in `outage`, on seed 11; the second figure for `outage` is seed 12. `everyday` ran 180 s. No message failed.

| p99 in ms, and packets a router a second | `everyday` | `storm` | `outage` | builds in `storm` | repair p99 in `outage`, s |
| --- | --- | --- | --- | --- | --- |
| 4498513b | 1,496; 62 | 1,377; 74 | 2,109 and 2,119; 171 | 11,338 | 5.4 |
| 1 1 1 1, with no choice | 1,796; 54 | | | | |
| **1 1 1 1** (15 tunnels) | 1,456; 55 | 1,475; 65 | **2,892 and 3,149**; 154 | 9,576 | 5.5 |
| the same, with two each way for five minutes after a loss | 1,465; 56 | 1,351; 70 | 2,904; 164 | 12,346 | 5.2 |
| 2 1 2 1 (22.5) | 1,522; 60 | | 2,908 and 2,180; 160 | | 5.9 |
| 2 1 2 1, with no choice | 1,809; 59 | | 2,713; 160 | | 6.1 |

It lost for two reasons.

- **Paths must never be chosen by latency.** I argued that each path it keeps would have been used first anyway. But a well-connected attacker would then hold a larger share of all the tunnels that exist, and of all leases.
- **An outage needs the spare before it begins.** 1.3% of messages took over 2.3 s, nearly all within 5 s of either event. Stale leases and dead or narrowed inbound tunnels were the largest causes. Spares that are built after a loss come too late.

Half of the tunnels save only an eighth of the packets, since messages and renewals stay. The switches for more builds at once, and for use before the echo, were not run.

## Design B: second tunnels follow their use

No path is chosen by latency: a pool starts with two, and does not replace the first that is due. These count the messages over 2.3 s in `outage`, cut down to 62 s with fifteen hot addresses, on seeds 21 to 24.

| | tunnels | slow messages | in all |
| --- | --- | --- | --- |
| 2 2 2 2 | 29.7 | 346, 488, 299, 396 | 1,529 |
| 1 1 2 2, below 5 cells a second | 22.5 | 474, 655, 547, 657 | +53% |
| 2 1 2 2, whatever it carries | 26.0 | 379, 718, 458, 646 | +44% |
| **2 1 2 2, below 1.5 cells a second** | 26.8 | 325, 540, 348, 473 | +10% |

A single lease would also let anyone date an address's traffic, by when there are two. The last row was built, for routers whose pools would have over 16 tunnels, with one each way in a second pool that was never used.
An address that only answers then has five tunnels. A router with one or two addresses is as it was, and within the aim. [What a replica learns](../../docs/threats/relays.md#fewer-tunnels) is in the threat model.

On new seeds, from 8101. `outage` had a warm-up of 560 s, so that the pools had shrunk before it began. The others ran 660 s, and their mean includes the first minutes with 30. No message failed.

| p99, ms | 4498513b | as built | tunnels |
| --- | --- | --- | --- |
| `everyday` | 1,332 | 1,317 | 27.6 |
| `storm` | 1,398 | 1,381 | 27.4 |
| `real-lines` | 1,912 | 1,880 | 28.9 |
| `outage` | 2,290; 2,156; 2,211 | 2,122; 2,122; 2,298 | 27.6 |

`outage`'s p99 sits where its slow messages begin, so it moves by a tenth with any change. The trial's switch for the same rule gave +6%, +14% and +1% on seeds 11 to 13, where the code without it gave -6%, +10% and +7%.

## To get to 16

One of these has to give: the second pool, one-way tunnels, or a quarter of the calm p99 and more of an outage's. Two-way tunnels are the only one that would cost neither time nor, by the table above, what a far end learns. They were not studied further.
