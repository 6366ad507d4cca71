# What the network database costs

*Begun on 2027-01-05, at `6d6763d`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** The report's table by purpose put publications second in bytes on `everyday` and first on `idle`. Every 8 s each destination sent eight
renewals in three cells, with 33 public-key operations, and every new lease set carried the 1,184-byte post-quantum key to eight floodfills again.
All figures are simulated, one run each.

| option for renewals | packets a round | verdict |
| --- | --- | --- |
| all eight homes, as before | about 21 | |
| two homes pass the renewal on to the others, in batches | about 10 | on paper. Two liars could starve the rest unseen, and a dead home no longer bounces |
| all eight, every 12 s | about 14 for each 8 s | on paper. One lost round leaves every home stale together |
| hash chains in place of signatures | the same | [saves only checks](../measurements/trade-offs.md) |
| **four homes in each round** | about 11 | chosen. The proof and the reader's test are unchanged, so promise 3 is too |

With it, an owner keeps its envelope key for each home and tunnel, which leaves five public-key operations a round. The post-quantum key is sealed
apart, so that a new version sends about 230 bytes of ciphertext and not 1,480. A lookup is padded to 400 bytes and not 918. Lists of relays are fetched a third as often.

```
./hollowmere sim scenarios/everyday.json --routers 400 --duration 120 --set warmup_s=520
./hollowmere sim scenarios/idle.json --routers 400 --duration 600
```

| | before (`75312e9`) | after, on the same links and tunnels |
| --- | --- | --- |
| `everyday`: wire bytes per confirmed byte; packets a router a second | 35.7; 73.2 | 30.7; 65.3 |
| bytes a router a second for publications; lookups; directory | 3,974; 1,686; 628 | 2,295; 1,364; 296 |
| p99, ms | 1,423 | 1,379 |
| `idle`: bytes a router a second | 3,660 | 2,420 |

With the new link layer as well (`1274f47`), `idle` was 1,838.

**What it costs.** A home's proof is up to 17 s old and not 9, so a cached record lasts about 4 s less, a front notices a silent owner 8 s later, and a new floodfill says
"unsure" for 24 s and not 12. A floodfill can see whether a new version changed the opening key. The usual reply to a lookup is under four times
the request, and the longest seven, towards a gateway that has completed a handshake. A router's sample of relays is older, so about 2% of first tunnels' hops are dead (arithmetic).

## A crowd at an absent address

Each new reader [still asked six homes](vanished-destinations.md). Now the homes sign their denials, one of them collects these every 12 s, and fronts hand them on.
That left the ratio near 4, because a quarter of the floodfills were doing all the work; below 512 floodfills, half of them are now fronts.

```
./hollowmere sim scenarios/everyday.json --routers 600 --duration 180 --set warmup_s=70 --set floodfill_share=0.1 --set traffic.hot_destinations=1 \
  --set traffic.hot_share=0.9 --set 'events=[{"at_s":20,"kind":"kill","who":"hot_hosts","count":1}]'
```

| busiest floodfill over the mean, worst minute | half of all conversations to it | nine tenths | nine tenths, and `floodfill_share=0.5` |
| --- | --- | --- | --- |
| before | 4.22 | | |
| signed denials | 3.50 | 4.05 | 8.73 |
| and half as fronts | | 2.97 | 7.00 |

The last column misses the target of 4. A home's work grows with the number of fronts and not of readers, and there the mean is an eighth of the usual one. [That guess was wrong](netdb-false-denials.md#a-crowd-at-an-absent-address).
Two fronts that lie can repeat the denials for 30 s after the address is back.

## Timeouts

Two fixed margins, one for calm and one for congestion, became one that is measured. And a round that nobody answers is repeated before
any home is doubted, since eight more whole records only add to the queue that caused the silence. With a fifth of 400 routers' lines narrowed to 512 kbit/s for 70 s at `outage`'s load:

| | first contacts' p90, ms | failed, of 75,787 | publications, bytes a router a second |
| --- | --- | --- | --- |
| fixed margins (`631d58d`) | 4,737 | 2,442 | 8,586 |
| measured | 2,709, and 3,044 two commits later | 2,275 and 2,591 | 8,190 and 8,317 |
| and silence repeated first | 2,611 | 2,391 | 8,045 |

So neither cures that scenario. The two destinations that were looked at kept tunnels that carried nothing for 70 s, while their builds timed out, and were then "not found".
At two and four times `crowd`'s load among 1,000 routers, a lookup's p99 was 809 and 793 ms.
