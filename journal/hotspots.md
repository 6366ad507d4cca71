# Floodfill hotspots

**The problem.** Three destinations draw 60% of all lookups. With four replicas, twelve floodfills get them. To stay within four times the mean at 40,000
routers, each of those keys must be spread over about 150 floodfills, within a second or two of becoming hot, since the worst minute is what counts.

That ruled out, on paper, a list of hot keys handed out with the floodfill table: it would take 20 s to arrive. Rivals are in `e039d4e`; see
[trade-offs](trade-offs.md). `hotspot` at 4,000 simulated routers, shortened to 300 s, seeds 21 and 22:

| design | busiest over mean | first contacts' p99, hot | others | others' p50 | packets a second |
| --- | --- | --- | --- | --- | --- |
| `four-replicas`, the baseline | 26.0, 26.4 | 2,235, 3,501 | 1,610, 1,622 | 1,011, 1,039 | 65 |
| `sixteen-replicas` | 5.6, 6.3 | 1,525, 1,614 | 1,584, 1,611 | 1,016, 1,039 | 91 |
| `fronts-anywhere`: ask any floodfill, which passes it on and caches what is hot | 2.6, 7.5 | 1,559, 4,023 | 1,677, 1,698 | 1,063, 1,096 | 65 |
| fronts within the key's quarter of the floodfills | 2.2, 7.9 | 1,585, 3,982 | 1,674, 1,693 | 1,065, 1,091 | 65 |
| **the same with eight replicas** (`d5f9176`) | 1.9, 2.1 | 1,547, 1,625 | 1,623, 1,681 | 1,074, 1,121 | 77 |

![the busiest floodfill, minute by minute](plots/hotspot.svg)

More replicas only divide the peak by a constant, and every destination pays for them all the time. Fronts grow with the network and cost no upkeep. They cost
a cold key one more link: 4% at the p99 and 5% at the median, between the first and fourth rows. On 500 real processes, with 60 floodfills and one hot key, the
busiest had 8.4 times the mean without fronts and 2.6 with them.

**Seed 22 was the lesson.** The scenario kills eight of the hot keys' floodfills, and there it seems to have taken all four of one key's. Fronts stopped using
their copies after 11 s, so readers fell back on the next homes out. A front now answers from an ageing copy while it asks for a newer one, and half of the later
tries still go through fronts.

**Why eight replicas.** Not for load. In `hostile` at 4,000 routers a fifth of the floodfills lie, so all four homes of one destination in 600 do: 7,322 messages
failed, and three restarted destinations were never reached. With eight, 29 failed and none was missed (`3473edd`). Having the owner check its homes by looking
itself up would be cheaper, but a floodfill can recognise the owner's reply lease and be honest with it alone. The price is one more cell for each renewal, about 9
packets a second. It also made overloaded small networks worse, which the fault search showed at once.

**The hot destination itself** takes larger tunnels, and up to 16 each way, as its load grows. The largest class is asked only of relays that claim eight times its
rate, so never of a home line. One destination took 2,000 messages a second at 4,000 simulated routers with a p99 of 1,271 ms and no failure (`338a148`).
