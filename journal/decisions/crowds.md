# A crowd of strangers

2027-01-05

Simulated unless it says real, one run for each figure. *Compressed* is `sim scenarios/strangers.json --routers 4000 --duration 40 --set traffic.messages_per_router_minute=144`:
the same 8,000 messages a second to one address, from a quarter as many senders. Twice and four times the load are 288 and 576.

**The problem.** `strangers` failed 32% of its messages, with a median wait of 10.6 s. A sender that writes once cannot learn to back off.

## First, capacity

Four limits stood in a row. Each showed only when the one before was gone.

1. **2,000 openings a second**, beyond which they were dropped in silence, to protect the router's thread. The key agreements now run on workers, and the limit is 8,000. The memory of replays grew to match.
2. **Credit was returned in half windows.** On the longest links a hot tunnel carried about 900 cells a second, where 1,200 were needed, and the p99 crept up to 3.2 s. With credit every 64 cells
   those carry about 2,000. A larger window was not tried, since it would halve the hot tunnels that a relay can hold.
3. **The tunnels grew late.** A congested chat tunnel passes too little to look busy for most of a second. The rate of accepted streams now decides. Building at once had a trap: the first two builds were of the
   middle class, and stayed as bottlenecks (p99 2.1 s in every interval, against 1.45 s). So one such stream now counts for a hot tunnel.
4. **Streams whose end a busy gateway had dropped** stayed for eight minutes, and would have filled the table. A destination with many streams now probes after 20 s.

Of `crowd`'s messages that take over 1.25 times the floor, nearly all are now sent in its first 2.5 s, before new leases can be out.

## Then, what happens beyond it

- **Refusal by experience** (`93ae965`, removed in `94892ca`): nothing is published. An opening that gateways turn away backs off, and is refused after 9 s.
- **A published share**: the lease set says how many new streams in 255 may open, as in DAGOR or LTE's access class barring.

| compressed | confirmed | refused or failed | packets a router a second | bystanders' first contacts, p99 |
| --- | --- | --- | --- | --- |
| the prototypes (60 s) | 63% | 37% | 149 | 1.6 s |
| by experience | 365,323 | 2 | 141 | 1.6 s |
| share | 365,325 | 0 | 137 | 1.7 s |
| twice: by experience | **729,868** | **261** | 299 | 1.6 s |
| twice: share | 610,385 | 119,744 | 254 | 1.6 s |
| four times: by experience | 394,140, and falling: 7,715 a second at the end | 1,062,002; 505 timed out | 829 | 6.3 s |
| four times: share | **687,534**, and rising: 21,935 a second at the end | 768,608; none timed out | 479 | 2.8 s |

The first design ran before limits 2 to 4 were lifted. It wins at twice the load, where the destination can just take everything and the share keeps a margin. At four times it collapses, since
every refused sender has first spent three or four tries. The share was kept. It costs lookups: a busy lease set is reused for only 3 s, so `crowd` makes 167,000 and not 92,000, and sends 149 packets and not 139.

**The controller took three tries.** Steps of 15% a second from the newest share swung between 2,400 and 8,400 openings a second, since senders follow two to four seconds late. Steps from the share of exactly
two seconds before made three interleaved sequences (31, 77, 116, 31, ...). Steps from the mean of three earlier shares hold 4,900 to 7,400. Taking the last saturated second as the capacity was wrong too:
gateways then drop parts of openings, so few come whole. The peak of the overload is used, and a gateway refuses a short burst at its start (687,534 confirmed against 645,183).

**An attack on the share.** A reviewer filled the gateways with noise and sent 160 openings a second. The share fell to 3%, and a third of honest first contacts were barred, though the gateways' fair queues would have
carried them all. Full gateways now count only beside 2,000 openings a second. The price is that a smaller crowd behind thin *relays* gets no share, and only backs off. All figures here are from before this change.

**The gateway's reserve.** A chat lost a datagram at the onset of a flood when it had four waiting, which failed `FloodTest` on some seeds. Dynamic thresholds over the whole buffer were worse (5 of 5 seeds failed), since fresh flooders
take the free room in turn. Over a reserve of half a window, 15 of 15 pass.

## The scenarios

The floor's p99 is 1,732 ms in `strangers` and 1,691 in `crowd`. No run broke a promise, and `delay_over_random` was at least 0.975.

| `sim scenarios/...` | failed | p99, ms | |
| --- | --- | --- | --- |
| `strangers.json --seed 403`, at `5968088` | 0 | 3,326 in the first 10 s, then at most 1,471 | met |
| `--seed 402`, the same | 0 | 7,956, **5,329**, then at most 1,563 | **missed** in the second 10 s |
| `--seed 402`, before that commit | **4** | 7,373, then at most 1,562 | a barred stream had read its own cached lease set again |
| `--seed 301`, earlier still | 0 | 4,349, then at most 1,502 | met |
| `crowd.json --seed 101`, 502, 503, before that commit | 0 | 1,651; 1,545; 1,570 | met |
| `crowd`, twice the load, 40 s, an early controller | 0 | 2,437 | 251 packets against 141 |
| `crowd`, four times, 40 s, `--seed 504` | 5% refused | bystanders 1,660 | 456 packets; at least 21,500 confirmed a second after the first 10 s, against 6,000 |
| `strangers`, four times, `--seed 401`, at `7fbba7c` | 50% refused, none timed out | bystanders 1,594 | 136 packets against 59; at least 15,500 confirmed a second, against 9,600 |

On seed 402 the onset's backlog lasted five seconds, so the share was halved for two, just as it cleared. Barred streams then waited 4 to 7 s for their second reading.
Telling a backlog that is draining from one that grows would cure that, and was not built. At four times the load the bystanders send about 6,500 of the messages a second, so the busy address keeps at least 9,000.
Their own packets were not measured apart, so whether the rest at most double is not shown.

## A real destination

24 real routers on one shared machine of 32 cores, each with `--up-kbit 1000000`. The receiver ran as shipped. The others had the optimising compiler and `--max-tunnels 8`, since ten senders stood in for thousands.
`lab busy contacts DIR/23 DIR/13 ... DIR/22 --rates 1000,4000,8000,8000,8000,8000 --per-stream 2 --size 700 --seconds 15`:

| messages a second, half of them first contacts | not confirmed | p99, ms | the receiver's cores |
| --- | --- | --- | --- |
| 1,000 | 0 | 21 | 0.5 |
| 4,000 | 0 | 27 | 1.5 |
| 8,000, four times | 0 of 480,000 | 759; 6,372; 321; 3,172 | 2.4; 2.0; 2.4; 2.0 |

So **`strangers`' load needs three cores**: the router's thread was at 78%, three workers at 35% each, and the collector at 15%. The process had 260 MB resident afterwards.
Most earlier runs were worse, with up to 41% unconfirmed. The machine was full then: in one, the routers' threads waited for a core half of the time. The long waits above may have the same cause, but that was not shown.

Simulated, with servers at half of the measured speed (compressed, `--duration 30 --set network.lines.0.cpu=0.5 --set network.lines.0.cores=N`), the load is too much either way. Four cores confirm
198,076 messages and refuse the rest. One core confirms 136,683, falling, and 634 time out.
