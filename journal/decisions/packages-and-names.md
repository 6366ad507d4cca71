# Packages, names and shared primitives

*2027-01-05.*

**The problem.** A reviewer who had not written the code could read `link`, but not `netdb` or `stream`. Two packages had about 60 files each, one cycle
held 30 classes, and the names were private metaphors (`Vigils`, `Obituaries`, "parcel", "home"). Core had eight token buckets, four moving averages, three
round-trip estimators, four replay windows and two fair queues. An earlier plan, to rename after the redesign, had let 32,000 new lines take on the old words.

## Moves and renames

| option | verdict |
| --- | --- |
| By hand, package by package | Every change in flight would conflict for as long as it took. |
| Search and replace | 35 simple names stood for 80 classes, and "home" is also a directory and a kind of line. |
| **One table, applied by a throwaway program that asks the compiler what each name refers to** | Chosen (`4a8d726`). It takes a minute, so unfinished work went through the same program. |

The program also made public whatever a move had put out of reach: 360 classes and members. That is the price of the split, and `LayeringTest` now does what package privacy did.
Thirteen references then pointed up the layers, nearly all to constants, which moved to the formats (`Replication`, `TunnelLifetime`, `CellFormat`).

**Nothing changed in behaviour.** The event files of these simulated runs are the same, byte for byte, at `b4c51b6` and `4a8d726`:

```
./hollowmere sim scenarios/small.json --seed 1 --out a
./hollowmere sim scenarios/chaos.json --routers 80 --seed 2 --crypto stand-in --out b
./hollowmere sim scenarios/hostile.json --routers 250 --duration 100 --seed 3 --out c
```

**What went wrong.** Renaming a variable after its type can hide a field without any error, so the program listed such pairs, and four rules were changed. Three tests held
names as strings, and failed until the next commits. For "parcel" I wanted "end-to-end packet", but "packet" means UDP here and "segment" a reliable stream's;
"datagram" has the right meaning, though SAM uses it too.

## One of each primitive

`core.flow` now has one `TokenBucket`, `RateMeter`, `RttEstimator`, `ReplayWindow` and `FairQueue` (`c4ab74a`). Links, streams and requests keep their own
gains and timeouts, in `LinkRtt`, `StreamRtt` and `RpcTimeout`. Of the two fair queues, the one whose flows carry their own state was kept, since it allocates nothing for each packet.
`FrameFilter` stays apart from `ReplayWindow`: it must never take a late frame for an old one. So do the two pacers, which compute a departure time and not a yes or no.

Rounding and the decay of `TunnelDemand` changed a little, so it was judged on scenarios: `sim scenarios/NAME.json --routers 400 --duration 100`, simulated, seeds 11 and 12.

| p99, ms | before | after |
| --- | --- | --- |
| `everyday` | 1,300 and 1,436 | 1,307 and 1,438 |
| `real-lines` | 1,940 and 1,956 | 1,934 and 1,960 |
| `attachments` | 8,637 and 8,008 | 8,107 and 7,777 |

No message failed in either version.
