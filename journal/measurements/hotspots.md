# Floodfill hotspots

*Begun on 2027-01-04, at `d17bd17`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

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

![the busiest floodfill, minute by minute](../plots/hotspot.svg)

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
At 1,500 routers (`7554850`, seed 5, 120 s) one drew 80% of all conversations and reached about 1,975 a second in the last 10 s. The run's p99 was 1,400 ms, none failed, and no packet met a full uplink,
since every router paces itself to its line. Relays did drop 4,078 cells that were over their tunnels' reservations, among 28 million packets.

A hot destination that dies is [a problem of its own](../decisions/vanished-destinations.md).

## Winning back the extra link

A lookup's two asks went through different tunnels, the quickest pair and the slowest, so the second seldom won and there was no real race over the three links
in between. Other ways to spend them were tried on `everyday`: 400 simulated routers with 60 floodfills, 180 s, seeds 1 and 2.

| asks | lookup p50, ms | lookup p99 | all waits' p99 | packets a second | wire bytes a byte |
| --- | --- | --- | --- | --- | --- |
| quickest, slowest: as it was | 412, 367 | 695, 636 | 1,401, 1,276 | 75.9, 75.3 | 44.3, 43.8 |
| quickest, and the same way out with the other way in | 402, 360 | 677, 622 | 1,399, 1,279 | 75.9, 75.2 | 44.2, 43.8 |
| quickest, and both mixed pairs | 392, 351 | 656, 595 | 1,382, 1,246 | 77.9, 77.2 | 45.8, 45.3 |
| quickest twice | 379, 333 | 654, 613 | 1,385, 1,243 | 76.0, 75.3 | 44.3, 43.8 |
| **quickest twice, slowest** | 379, 336 | 658, 586 | 1,361, 1,249 | 77.9, 77.2 | 45.8, 45.3 |
| quickest three times, slowest | 368, 320 | 662, 584 | 1,361, 1,252 | 79.9, 79.2 | 47.3, 46.8 |

"Quickest twice" is free, but then one dead hop stops both asks, which these calm runs hardly show. The choice that was kept only adds to what was there, and only for a first
contact, where there are fronts, in an uncrowded network. Fronts are still drawn at random, so it shows nobody anything new about the reader, though one more front and home see the lookup.

Cold keys now pay nothing that can be measured. On the first 170 s of `hotspot` at 1,000 routers, seeds 21 to 23, first contacts to the others had a p99 of 1,621, 1,606 and 1,619 ms, against
1,626, 1,607 and 1,623 with fronts and the third ask switched off. The price has moved to packets: 75 a second against 71 in that scenario, which is half first contacts.

## Where `crowd`'s tail comes from

Simulated, `crowd --duration 80` at `e5507a8`: the p99 is 4,382 ms, 2.6 times the floor's, against a target of 1.25. By tens of seconds it is 7,918, 2,242, 1,613, and from then
on 1,330 to 1,370, which is 0.8 times the floor's. So the load itself is carried, and the miss is the step from nothing to 5,000 messages a second onto two small tunnels.
The destination starts to build at 1.5 s, and publishes larger lease sets at 2.7 and 3.7 s. More than 1% of the run's messages have been sent by then.
Not tried: handing the newer leases to senders that are bounced as busy, in place of their looking them up again.
