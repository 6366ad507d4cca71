# Cell sizes

*Begun on 2027-01-05, at `62c5632`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** Every acknowledgement, receipt, echo and reply filled a cell of 1,132 bytes on six links. `everyday` cost 44 wire bytes for each
confirmed byte, twice Tor's. The [first entry on cells](tunnel-cells.md) had dismissed smaller ones on paper.

**The two designs**, both built in `a00ff7c` and taken out in `68f3a95`:

- **One smaller size**, several to a packet, as in Tor. Parcels are cut into fragments, which the endpoint or the owner joins. Windows were scaled to hold the same bytes.
- **Size classes.** A cell has the smallest of a few sizes that holds its parcels. Nothing is cut.

```
git checkout a00ff7c
HOLLOWMERE_JAVA_OPTS="-Dcells.one=574 -Dcells.trace=true" ./hollowmere sim scenarios/everyday.json --routers 400 --duration 120 --threads 1 --out out/x > trace
scripts/cell-leakage.py trace        # or -Dcells.parcels=128,512,976
```

Simulated, one seed each: `everyday` as above, `idle --routers 300 --duration 300` and `attachments --routers 200 --duration 90`. The costs were taken
a few commits earlier, which gave the same `everyday` figure where it was repeated. The old format gave 46.2. In the first row only inward cells have shrunk, to 1,006.

| outward sizes | `everyday`: bytes a byte | packets a second | p99, ms | `idle`: bytes a second | `attachments`: bytes a byte | median, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1,131 | 44.5 | 73.2 | 1,389 | 5,061 | 11.8 | 3.5 |
| 574 | 40.3 | 74.3 | 1,363 | 4,946 | 12.4 | 3.9 |
| 378 | 39.1 | 76.0 | 1,417 | 5,139 | 12.6 | 3.8 |
| 283 | 40.0 | 79.5 | 1,419 | 5,434 | 13.2 | 4.1 |
| 283, 1,131 | 37.6 | 73.1 | 1,423 | 3,924 | 11.5 | 3.5 |
| **283, 667, 1,131** | 35.3 | 73.0 | 1,367 | 3,871 | 11.3 | 3.7 |
| four sizes | 34.4 | 73.0 | 1,380 | 3,865 | 11.3 | 3.5 |
| eight sizes | 32.9 | 72.8 | 1,383 | 3,719 | 11.2 | 3.5 |

The p99s differ by the luck of the paths. Six of the `attachments` runs, the first row's too, broke promise 2 through a defect in the choice of routes that was mended separately.
Small cells lose because each pays 60 bytes of onion, 15 of framing and three passes of the cipher again.
A real relay (`lab busy relay --seconds 4 --tunnels 64`, twice each, alternately, on an overloaded machine) forwarded 57 and 48 MB of payload a second in cells of
1,131, 48 and 38 in cells of 574, and 37 and 37 in cells of 283.

**What sizes tell.** The script plays three attackers on the trace of all 4,200 outbound tunnels. A *burst* is cells less than 10 ms apart.

| outward sizes | wrong tunnels that fit 1, 2, 3 and 5 bursts seen at an endpoint, within 300 ms | message or acknowledgement, guessed by a guard | bits of a one-parcel message's length, of 2.8 |
| --- | --- | --- | --- |
| 1,131 | 116, 6.0, 0.46, 0.012 | 58% | 0 |
| 574 | 67, 3.0, 0.30, 0.009 | 85% | 1.0 |
| 283 | 46, 2.0, 0.15, 0.003 | 92% | 1.6 |
| 283, 1,131 | 79, 3.2, 0.18, 0.003 | 85% | 0.01 |
| **283, 667, 1,131** | 58, 2.2, 0.14, 0.003 | 86% | 0.8 |
| four sizes | 52, 1.8, 0.12, 0.001 | 87% | 1.3 |
| eight sizes | 40, 1.6, 0.12, 0.001 | 93% | 2.4 |

I had expected one size to hide more. It does not: the number of cells in a burst says what a size class says. Any format that makes a receipt cheaper than a
message shows which is which. Inbound tunnels were not measured.

**Choice: three sizes.** They beat every single size on bytes, and tell a guard about as much as cells of Tor's size would. A fourth saves under 3%
and tells half a bit more. The price against the old format is real, and is in [the threat model](../../docs/threats/traffic.md#what-cell-sizes-tell).

**A mistake.** At first the largest inward cell was the 1,006 bytes that the longest parcel needs. `FloodTest` then failed, with a p99 of 905 ms against 380:
credit counts cells, and a busy gateway could pack three 256-byte parcels into one where it had packed four. So inward there is a fourth size, used only for several parcels.

## What was left alone

By the report's table of purposes, or by arithmetic, for `everyday` at 1,000 routers and about 20,000 bytes a router a second:

| | would save, bytes a second | why not |
| --- | --- | --- |
| rarer or piggybacked `CREDIT` frames | at most 11 | they are already rare |
| one cell for acknowledgement and receipt | almost nothing | they already share one: there are about 1.05 for each message |
| smaller builds | at most 50 | |
| a short instruction for a gateway that the tunnel has named before | about 380 | it needs state at the endpoint that survives reordering, and more cell sizes to gain anything |
| sizes for parcels of 384 and 672 in place of 512 | about 600 | tells a guard more |
| no leases in the first acknowledgement | about 300 | the receiver does not know which version the sender looked up |

## Where it ended

Simulated at `e92bd46`, with that day's changes to links, renewals and [hedging](stream-hedging.md) too. 4,000 routers, one run each:

| | measured | target |
| --- | --- | --- |
| `everyday --duration 240`: wire bytes a confirmed byte | 23.7 | 24 |
| packets a router a second | 56.6 | 55, **missed** |
| p99 over the floor's | 0.884 | 0.95 |
| `idle`: bytes a router a second | 2,090 | 2,000, **missed** |

Link keepalives are 6.5 packets and about 400 bytes a second of both. They had just gone from every 5 s to every 3 s, to notice deaths sooner. Before that, 1,000 routers gave 51.7 packets and 1,870 bytes.
