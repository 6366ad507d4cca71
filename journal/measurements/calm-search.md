# What real lines and the calm search found

*Begun on 2027-01-05, at `caf5ad4`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

All simulated. [The lab's entry](../decisions/lab-real-lines.md) describes both. This one has the distribution, and the faults that lay outside the
links and congestion control.

## The distribution

`sim --explore --calm --seeds 96 --max-routers 300`. The target is 990 of 1,000, and it is **missed**. These seeds guided the work, so they flatter it.

| router | pass | over 1.5 times the floor | too many failed |
| --- | --- | --- | --- |
| `0090a18`, before any change for speed | 63 | 33 | 19 |
| `98dbff9`, with the new links | 85 | 8 | 8 |
| `b335730`, with the new congestion control | 80 | 5 | 14 |
| `a050cf8`, with relays' memory doubled (not kept) | 89 | 4 | 5 |
| `9b4f0ec` | 84 | 8 | 10 |

**On new seeds at full size**, 1001 to 1055 at `9b4f0ec`, 45 of 55 passed. There was no time for more.

`real-lines --routers 4000 --duration 90` at `a050cf8`, seeds 61 to 63: p99 0.937, 0.946 and 0.936 times the floor's, none of 639,269 messages
failed, and `delay_over_random` was 0.962, 0.959 and 0.960. Seed 61 at `9b4f0ec`: 0.957, none failed, 0.981. At `0090a18`, 1,500 routers for 300 s gave 1.46, and 247 of
338,528 failed.

## Four disagreements

To see past the links, the first search was run with jitter, roaming and untold lines taken out. What was left were failures in networks
where nothing was slow or dead. Each time two routers saw the network differently, because real relays share subnets, and so there are few places.

| symptom | cause | cure |
| --- | --- | --- |
| Two destinations had no route, for minutes | A router that knew few of 45 relays moved the bounds of the roles so far that others took its gateways for guards | A thin sample fetches more lists (`98dbff9`) |
| "Not found" for a live destination | Some routers left 13 of 22 floodfills out as possible guards, and others 2 | Three homes that nobody leaves out come first (`b335730`) |
| The same in `real-lines`, where a third of all bytes went to comparing tables | Floodfills in one subnet were met in different orders at the start, and each table kept its first | A fixed order while both are new (`0aebd70`). At 500 routers the directory fell from 9,046 bytes a second to 459 |
| Hops were nearer than chance | Probably: the first relay to register kept its subnet's listing | An order of addresses until the list is given out (`9b4f0ec`). One seed's `delay_over_random` rose from 0.962 to 0.981, but its servers in use were still 52% European against 45%, so this is not proved |

**Mistakes.** The first cure also counted floodfills as relays before any list had come, so they became most routers' guards. `real-lines` then looked
better, at 0.81 times the floor, because 81% of hops were servers. `a050cf8` undid that. And the last cure first used one order at every
registrar, which put each subnet's whole load on one relay; the figures for `9b4f0ec` have that fault. With an order for each registrar seed 79 passes again; the search was not repeated.

## What still fails

- **Few good relays run out of memory** (seeds 20, 41, 66, and 1014, 1020, 1024 and 1033, of which the first two lose most of their messages). It is the worst fault left. A subnet has one
  listing, and a relay holds 512 small tunnels whatever its line, so 350 servers in 16 subnets are 16 relays, and nearly every build is refused. Halving a
  small tunnel's window cured seed 20, but took the p99 of `attachments` at 600 routers from 7.6 s to 10.1 s. Doubling the memory cured it too, but 150 MB of
  full windows do not fit a heap of 192 MB safely. The better cure is to list every relay of a subnet, and weigh the subnet as one.
- **A router on a line of 260 to 400 kbit/s can fill it with its own upkeep** (14, 19, 49), and never recover: its calls and publications time out, and it
  makes more. Holding the directory's calls back while the uplink was 500 ms behind did not cure seed 14, and was not kept.
- **New streams are refused** at half load, with the p99 near the floor (22, 74, 1002, 1010, 1012, 1029, 1050): a few notices of congestion hold a sender to its usual rate,
  which chance then exceeds.
- Seed 54 has a floor of 547 ms and a line of 280 kbit/s that loses 9%; nearly all its slowest messages start there. Seeds 47, 92 and 1006 were not traced.
