# When a popular destination dies

*Begun on 2027-01-04, at `7554850`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** The busiest floodfill has about twice the mean in most minutes. But `everyday` at 16,000 routers had one minute at 11.2, and `storm` at
40,000 one at 20.2. The guess was that a popular destination had died, and that all who were talking to it kept looking it up.

**Making it happen.** One destination draws 25 new conversations a second, about what the second most popular of 150,000 does. It is killed, and nobody
begins another. The floodfills are 40% of the routers so that it has 100 fronts: with the usual 15, caching looks better than it would be at 600.

```
./hollowmere sim scenarios/everyday.json --routers 1000 --duration 180 --seed 1 --out out/gone \
  --set warmup_s=60 --set floodfill_share=0.4 --set traffic.hot_destinations=1 \
  --set 'events=[{"at_s":60,"kind":"kill","who":"hot_hosts","count":1},{"at_s":60,"kind":"surge","for_s":120,"hot_share":0}]'
```

The table is simulated, on seed 1, and on 2 and 3 where there are more figures. The busiest floodfill had about 100 requests in the minute before. With the usual share of floodfills
the *mean* would be about 215, so the count matters here more than the ratio, which was already 2.5 to 3.0.

| design | the busiest floodfill's requests in that minute | in the next | over the mean |
| --- | --- | --- | --- |
| before, `1597acf` | 7,384, 8,700 | 1,003, 1,044 | 28.3, 29.5 |
| streams wait up to 12 s between lookups, not 3 | 2,790 | 992 | 20.9 |
| fronts keep a vigil | 4,710 | 741 | 22.6 |
| readers who need no verdict stop at the fronts | 2,310 | 456 | 17.0 |
| **the last two together** | 480, 545, 539 | 242, 261, 265 | 4.8, 5.2, 5.4 |

The guess was right, and there were two causes, which is why an earlier cure for one of them alone had seemed useless:

- **Every lookup ended in a verdict**, asking six to eight homes directly, although a stream that has a session ignores "not found". Now such a lookup ends when two
  fronts have nothing. So does one that follows a verdict by less than 30 s, which is what an application causes by trying again on a new stream.
- **Fronts passed on every lookup** once their copy was 11 s old. Now a front is promised the next record by one home, and stops asking for 30 s.

`everyday` at 16,000 routers, for 660 s on seed 1, then had its busiest floodfill between 1.84 and **2.05** times the mean in every minute, where it had had 11.2.
`storm` at 4,000 routers (540 s, seed 2, `9b6a06b`) had 1.75 at worst, with no failure; there is no figure from before at that size.

On 120 real processes on one machine, 72 of them floodfills, with 60% of conversations to the one that dies, the busiest had 1,984 requests in that minute at `1597acf` and 405 at `9b6a06b`:
6.8 and 3.5 times the mean. That is one run of each, and other things changed between those commits; the waits' p99 was 1,457 and 1,493 ms, so the third ask's gain did not show there.

Backing off was the simplest, but it only divides the load by a constant, and it would delay finding a destination that has come back.

**Two designs were dropped on paper.** Caching absence for a second or two saves little at the full size, where each of 600 fronts is asked about once a second.
And if a front believed the home that the *reader* had named, someone with one floodfill near a key could name it at every front, and blind them all. So a front
draws its own home, and a liar gets one front in eight (`VigilsTest`).

**What it costs.** For 30 s after a true "not found", two lying floodfills, if both are drawn, can repeat it to that reader. A first "not found" rests on six homes as before. At 400
routers with 60 floodfills, seed 1, before and after (the latter with the [third ask](../measurements/hotspots.md#winning-back-the-extra-link)):

| | slowest restart, s | `not_found`, p50 and p99, s | failed | violations |
| --- | --- | --- | --- | --- |
| `restart` | 11.0, 14.6 | | 0, 0 | 0, 0 |
| `hostile` | 7.3, 6.9 | 1.2 and 3.6, 1.2 and 3.7 | 0, 0 | 0, 0 |

**What is left.** Each *new* reader of an absent address still asks its homes. When 25 new conversations a second went on being begun to the dead destination, among 60 floodfills,
the busiest had 5,697 requests in a minute, against 24,450 before. That is 95 a second, of the 3,000 that it will take, but far over four times an ordinary
mean. Spreading those too would need homes to sign their denials, so that fronts could hand them on. [That came later](netdb-cost.md#a-crowd-at-an-absent-address).
