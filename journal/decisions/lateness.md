# Doing less when everybody is late

2027-01-08.

## The problem

446 real routers ran `everyday` on three machines of eight cores, 30 to 50% busy. One machine lost power. The others went to 98% and stayed there for 170 s, and 38% of all messages failed.

The history showed a congestion collapse. A build and its echo took 4 to 14 s in place of 0.5, so a link's round trip was about a second. Every timeout was fixed:

- A dial sent 14 initiations in 2.5 s, and each was answered. A link probed every 160 ms, and failed after 3 s. Acks, handshakes and repeats were over half of all packets.
- 10,516 tunnels with no dead hop were given up, and 16,782 builds timed out.
- Relays refused 46% of builds, and owners tried again at once elsewhere.

Each of these adds load. The existing brake, a router's own lag, does not act on a quiet router, whose thread is served promptly while its relays' are not.

It can be had on one machine. 110 real routers on four cores never formed, and delivered nothing. Nor do 70 simulated ones: `everyday` with `network.routers_per_core=35` and `packet_us=100`, which needs about two thirds of its cores when calm.

## The design

One signal, `Lateness`: the median, over neighbouring subnets, of how much later than usual they answer. It counts answers only, so an outage does not raise it, and a minority of slow or hostile neighbours cannot. It is zero below 350 ms, and nothing then changes. Above that:

- probes and initiations are a third as many, and further apart, so a link fails after 3 s and six times the lateness;
- hops and owners wait longer for a build;
- it counts as widespread congestion, which already stops hedging and the replacement of slow tunnels, and stretches the timeouts of streams, echoes and loops;
- a router has three builds under way at most, so the later they are, the fewer it starts.

Refusals for CPU are mended at both ends. A router that gets more of them than tunnels paces its builds in the same way. A relay that has just lost many tunnels takes as many again, however late it is, since they add nothing to its former load.

## Figures

Simulated, one run each. 70 routers as above, which start together; a fifth die after 90 s. Each row adds to the one before.

| | not delivered, of 2,055 | builds refused | median wait at the end, s |
| --- | --- | --- | --- |
| before | 2,055 | 2,127 | for ever |
| lateness, and relays that replace what they lost | 512 | 4,634 | 6.5 |
| only a new pool's first try is exempt from the three | 80 | 5,828 | 3.3 |
| refusals for CPU pace builds too | 96 | 1,722 | 1.3 |

100 routers at 40 a core, with `packet_us=70`. These runs stop 10 s after the traffic, so "not delivered" includes some that were only late.

| | not delivered, of 2,456 | median wait at the end, s |
| --- | --- | --- |
| the last row above | 1,107 | for ever |
| **a link's usual round trip is taken as at most 800 ms**, since links that were dialled late had voted that nothing was | 391 | 5.0 |
| that, with builds held back for 20 s longer and spaced by 16 times the lateness (not kept) | 584 | 8.4 |
| the last, and each link also waits for its own neighbour's lateness (not kept) | 232 | 1.4 |
| each link's own lateness, without the longer pauses (not kept) | 713 | 10.0 |

The last four rows do not agree on what helps, so a single run at the edge of collapse is noise to within a factor of two. The first step may be noise too, and was kept for its reason.
The other two are in "Try a lateness for each link, and longer pauses between builds".

Also tried, on 150 routers at 40 a core: stretching timeouts by a router's own lag did nothing, and a budget for probes with each link's own round trip delivered 8%. All three together delivered 30%.

## What is left

- **Recovery takes a minute or more.** When lateness ends, all that has waited starts, and it returns.
- **The 110 real routers on four cores still did not form**, in one run. The machine was far busier than before, and gave them under half the packets a second, so the runs do not compare. Builds were a sixth as many.
  Most of what remained was the directory's traffic and its dials.
- A busy relay is far later than the median, so builds through it still time out.
- In the simulator a starved thread spreads a packet train, so its line seems narrow, and it sheds its tunnels. Real routers seldom did.
- A line whose round trips stay over 1.15 s counts as late for good.
