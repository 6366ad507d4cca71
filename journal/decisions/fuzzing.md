# Fuzzing behind the cryptography

*Begun on 2027-01-04, at `e406ca3`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** Nearly every parser lies behind a tag or a signature, and most of the code behind a parser needs a live link, tunnel or
session. Random bytes reach none of it, so a count of inputs would prove nothing.

## Choices

- **A cipher suite that protects nothing**, rather than sealing the fuzzer's bytes properly at each layer. `ClearCrypto` leaves every layer
  in the clear, and its tags name the key but not the text. So one change to a packet in flight is a lie by whoever holds that layer's key,
  with no code to write for each layer. The price is that the real primitives meet the fuzzer only in `udp` and `api`.
- **Whole routers that live for 5,000 inputs**, since a network takes many simulated seconds to form. An input there may not repeat alone.
- **Jazzer's own driver, and not its JUnit engine.** A target is then a plain class, the corpus is one file for each, and `./check` replays
  it with no agent.

## Runs

`fuzz/run N TARGET...`, with Jazzer 0.30.0, on three machines of 8 cores. Each count is the sum over that target's processes. Edges are Jazzer's
`cov`, the targets' own code included. The code changed meanwhile: all had the review's fixes, and part of `frames`, `network`, `streams` and
`sam` ran on `38a1b32`. Besides these, `network`, `frames` and `streams` had 1.4, 2.7 and 0.6 million inputs on `c710ec6`.

| target | inputs | edges | | target | inputs | edges |
| --- | --- | --- | --- | --- | --- | --- |
| `udp` | 10,000,000 | 844 | | `streams` | 12,154,925 | 2,159 |
| `link` | 10,000,000 | 1,110 | | `byte-streams` | 10,000,000 | 504 |
| `frames` | 15,200,000 | 3,906 | | `drop` | 10,000,000 | 101 |
| `network` | 25,000,000 | 6,869 | | `api` | over 14,000,000 | 1,959 |
| `builds` | 10,000,000 | 193 | | `sam` | 13,000,000 | 782 |
| `cards` | 10,000,000 | 196 | | `socks` | 10,000,000 | 463 |
| `records` | 10,000,000 | 364 | | `addresses` | 10,000,000 | 96 |
| `garlic` | 10,000,000 | 462 | | `saved-peers` | 10,000,000 | 1,218 |

None failed. **One bug was found**, in a trial run before these, by `streams` after 67,026 inputs: a lease that names one gateway at two
endpoints ([finding 7](../reviews/internal-reviews.md)). That target was written with the bug already suspected from reading.

### After the review's fixes

At `550eb3a8`, each target ran on one core for two minutes or ten million inputs, from the kept corpus. That is a look, and far from the runs above. No fault of the product was found.

| target | inputs | | target | inputs | | target | inputs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `udp` | 7,505,276 | | `cards` | 10,000,000 | | `api` | 575,479 |
| `link` | 788,793 | | `records` | 10,000,000 | | `sam` | 886,014 |
| `link-sequences` | 190,998 | | `garlic` | 5,722,156 | | `socks` | 1,267,170 |
| `frames` | 895,003 | | `streams` | 409,749 | | `addresses` | 10,000,000 |
| `network` | 128,747 | | `byte-streams` | 5,154,208 | | `saved-peers` | 6,362,656 |
| `builds` | 10,000,000 | | `newsroom` | 3,860,083 | | `letter-cost` | 6,728 |

`letter-cost` first failed at its sixth input, with 125 MB allocated. Without Jazzer that letter takes 11 MB: the rest was Jazzer's hooks on regular expressions, so the target could never have been fuzzed.
Those hooks are now off for it, and the limit is the same. Its count is from the second try, of 150 s, on a later commit.

At `b643f8bf`, nine targets ran again for up to 100 s each, with no failure: `link`, `link-sequences`, `frames`, `network`, `records`, `garlic`, `streams`, `newsroom` and `saved-peers`.

## Would they find anything?

Four checks were taken out of the code, one at a time, and each was found from the first few seeds:

| check removed | target | inputs until it failed |
| --- | --- | --- |
| a message keeps its size (`Inbox`) | `streams` | 13,154 |
| the far end has no next hop (`Circuit`) | `network` | 227,752 |
| an inward parcel has at least 8 bytes (`InboundTunnel`) | `network` | 258,856 |
| a notice has one length (`MiddleHop`) | `frames` | 3,600,112 |

The last took millions, so a bug that needs two such steps could well have been missed.

## What it does not show

- **The worst bugs were found by reading**: a reused nonce, and a heap that 900 links could fill. A fuzzer without cryptography cannot see
  the first, and no input of 4 KB can cause the second.
- `network` carries one or two cells for each input, so a lie about a rare frame is often replaced by the next before it is told.
- `sam` and `socks` have no network behind them, so no call succeeds. The router behind `api` has no peers, and its allocation is bounded only
  by a heap of 512 MB. `drop` stops short of the disk. The console's HTTP and the configuration file are not fuzzed.

## Wrong turns

- The limit on allocation failed five targets at once, by up to 917 MB. It was Jazzer instrumenting classes, so an input that loads one is excused.
- Jazzer's `--coverage_report` said that `network` never made a lookup. The routers' own counters showed up to 263 in one life, so the report is not quoted.
- The runs above had 9 routers in `network` and `frames`, 3 of them floodfills. After a later change to `core`, a destination there never became
  ready ([finding 27](../reviews/internal-reviews.md), since mended).
- `fuzz/run keep` does not finish if a fuzzer is still changing the same corpus.
