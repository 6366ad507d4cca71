# A long message in one flight

2027-01-10. It follows [fast transfers](fast-transfers.md) and [a transfer's first seconds](a-transfers-first-seconds.md). Times are in seconds, between lines of 100 Mbit/s, and simulated unless they say real.
The command is `./hollowmere lab sizes scenarios/transfers/sizes.json`. A change reshuffles the paths, so **medians of 60 messages that are within 0.07 are equal.**

## The problem

1 MiB took 3.2 s on an open stream, and up to 16, where a round trip and the sender's line allow 0.7. The message is over before wide tunnels can help: the receiver hears of it at 0.3 s, and the sender has a wide lease at 1.0.

So it must go through the two small tunnels that each end has. Four in five of those have a relay of 8 Mbit/s, which passes 770 cells a second. On two routes 1,150 cells take 0.75 s, and the two routes' round trips are about 0.7.
**The real limit is therefore 1.45 s, and only if no relay ever stands idle.** Three things kept them idle, each for a round trip or more: a first credit of 40 cells, a link's first window of 30, and the peer's first window of 128 kB.

## The design

- **Credit at rest.** A tunnel's first cell earns it what the hop's line passes in 160 ms, up to 128. Tunnels used to get there after 44 cells, and kept it whatever the line and the memory. Now a narrow line gives 40, and so does a relay that has lent half of its memory.
- **Credit that follows the rate,** up to 384, which the sender returns as it does on a wide tunnel. A link opens as far as its credit, once ten cells of a chat tunnel wait for it. A gateway that is draining fast holds as many.
- **A paced first flight** (`JumpStart`): 1.25 MiB pass the peer's windows, at 1,200 datagrams a second for each tunnel and each lease. It goes only to leases that say their owner has broadband.
- **Parity** on the last 0.2 s of a burst.
- **A transfer's own queue** is no sign of widespread congestion, and its first 0.35 s are ignored.
- **Short cells pass long ones** in their tunnel, and a conversation passes the windows that a transfer fills. Only long cells earn that, so nothing changes in a crowd.
- **Wide tunnels serve sooner.** A router with spare tunnels put each new wide one on standby, and so built four before it used one.

## What each part gains

From the prototype, commit a67a4ed83 of the branch `long-message-designs`, which has every variant behind a switch. Warm, 60 messages on seeds 1 to 4, with one part off in each row.

| without | 100 kB | 1 MiB | its p90 | slowest |
| --- | --- | --- | --- | --- |
| *nothing* | 0.81 | 1.57 | 1.91 | 2.5 |
| the first flight | 0.77 | **2.42** | 2.96 | 3.7 |
| credit that follows the rate | 0.78 | **1.92** | 2.54 | 3.0 |
| credit at rest | **0.93** | **1.73** | 2.02 | 2.6 |
| parity | **0.96** | **1.71** | 2.13 | 2.7 |
| the rules for its own queue | 0.80 | 1.57 | 2.07 | 3.4 |
| wide tunnels that serve sooner | 0.81 | 1.56 | 1.89 | 2.1 |
| copies to a wide lease | 0.80 | 1.53 | 1.89 | 2.2 |
| all of them (seeds 1 to 3) | 1.09 | 3.19 | 4.70 | 16.2 |

The last two parts gain a single message nothing. They are for transfers that go on, and for a narrow relay, and were not timed apart on those. Nor were the two kinds of passing: together they took a chat beside 1 MiB from 0.87 (p99 1.98) to 0.65 (1.02), where it has 0.58 (0.87) alone.

## Parity against repair

Links repair their own losses, but each repair takes that link's round trip, and a message waits for its slowest cell. At 0.5% on seven links, 100 kB has four such cells.

| | 100 kB | 1 MiB (p90) | more cells for 100 kB; 1 MiB | what a relay sees |
| --- | --- | --- | --- | --- |
| repair by the links alone | 0.96 | 1.71 (2.13) | none | |
| the last 128 fragments sent twice | 0.87 | 1.67 (2.04) | 100%; 11% | a longer burst |
| **Reed-Solomon parity** | 0.81 | 1.57 (1.91) | 7%; 3 to 6% | a slightly longer burst |

Repair from end to end would take a whole round trip, which is longer than any link's, so it was not built. The amount of parity is fixed. If it followed the losses, a relay could drop cells and watch for the answer further on.
The code is about 100 lines of our own. I know of no maintained Java library for erasures that would fit the web page.

## More tunnels against wide ones

| | 1 MiB (p90; slowest) | cost | what it shows an attacker |
| --- | --- | --- | --- |
| **two small tunnels, and wide ones on demand** | 1.57 (1.91; 2.5) | nothing while idle | as before: that there is a transfer, to the wide hops, which are drawn among fewer relays |
| three small tunnels each way, always | 1.33 (1.60; 1.7) | half as many tunnels, builds and keepalives again | half as many paths again, so as many more chances to hold both ends of one, and to learn a guard |
| the same, with no copies to a wide lease | 1.33 (1.65; 2.7) | | |
| the sender's standby tunnels too | 1.47 (1.70), against 1.50 (1.75) in the same batch | none | each long message crosses four guards and endpoints, and not two |

Three tunnels are quicker by a sixth. But every router would pay for them all day, and [the aim is fewer](how-many-tunnels.md). Tunnels that are always wide would favour relays that lie about their lines, for all traffic, and were not built.

## What failed, and wrong guesses

- **Lending 640 cells to any hop that has passed a fast train** fails `LimitedUplinkTest`: a whole message then sits in a relay that has just narrowed. Credit in proportion to the rate that a hop is passing now, with the sender's pace, does not.
- **Pacing only the leases** gave 1.83. With ample credit nothing pushes back, so the first tunnel took nearly all. Pacing each tunnel too gave 1.65, and a deeper gateway the rest: it dropped the flight while it waited for credit.
- **No pace at all,** with a gateway of 640, gave 1.70.
- **A first flight for every peer** fails `PeerAllowanceTest`, rightly: 280 kB are 25 s of the narrowest line, and no report can come back in time. So the lease has to say it. [The threat model](../../docs/threats/relays.md#long-messages) has the price.
- **40 cells a turn for one tunnel,** so that 10 kB does not spill onto a slower route. The second tunnel then carries nothing, so two that are stuck are found one after the other: 3.6 s and not 2.0 in `StuckTunnelTest`.
- **Judging loss by a short datagram that has passed a queue** would resend the queue. But ignoring short ones on every route turned losses into timeouts, and failed `FullGatewaysTest`.

## Where it stands

Seeds 101 to 103 were not tuned on. Each figure is of 60 messages, with `--chat`. *Before* is 7afd1a6b9.

| | before | after | goal |
| --- | --- | --- | --- |
| 100 kB, warm median | 1.00 | 0.70 | 0.9 |
| 1 MiB, warm median; p90; slowest | 2.64; 3.44; 10.0 | 1.41; 1.65; 2.1 | 1.5; 2.0 |
| 1 MiB to a new address, median | 2.88 | 1.71 | 1.9 |
| a chat beside 1 MiB, over its wait alone: median; p90; p99 | 1.21; 1.23; 1.20 | 1.11; 1.21; **1.27** | 1.25 |

Those seeds drew short paths. On seeds 1 to 4 a draft gave 0.82 to 0.85, **1.51 to 1.54** (1.78), and 1.86 to 1.91.

**Real** processes ran 0009c1533 and the draft 94137b4b3 in turn, on seeds 21 to 23, with eight quiet cores for each network of 60. That draft had no broadband bit, and had the 40 cells a turn.
The command was `lab transfers scenarios/transfers/internet.json --routers 60`, with seven pairs, or one for 200 MB. Each run was cut off at 150 s, before it had timed 1 MiB by SOCKS, or the old code's by the socket.

| each seed's median | before | draft |
| --- | --- | --- |
| 100 kB by the socket | 1.14; 0.98; 1.21 | 0.79; 0.92; 0.80 |
| by SOCKS | 1.04; 1.27; 1.11 | 0.90; 0.89; 0.86 |
| 1 MiB by the socket | | **1.56; 1.84; 1.66**, and 2.09 at the slowest |
| 200 MB by the socket | 44.8; 38.4; 47.0 | 26.9; 27.5; 46.8 |
| by SOCKS | 33.3; 33.6; over 60 | 35.8; over 60; 40.6 |

**200 MB misses its 24 s.** Six simulated transfers took 25.8 to 35.2 before, and 24.9 to 33.6 with the draft. The line needs 22.6.

| elsewhere, simulated | before | after |
| --- | --- | --- |
| `everyday`, 120 routers for 100 s, seeds 11 and 12: p99 in ms | 1,169; 1,380 | **1,220; 1,395** |
| `outage`, shortened, 100 routers, seeds 11 to 14: p99 | 3,759; 2,823; 2,994; 4,385 | **4,194; 3,498; 3,690**; 3,785 |
| `sim --explore --loads`: the first 100 seeds from 10,001 that have only long messages | 10346 fails, at fe39cb7eb | 10176 fails |

No message failed in `everyday` or `outage`.

## Before it was merged

All simulated. *Before* is b46096454.

**`outage` is no slower.** Four seeds had suggested that it was, but two runs of one seed differ by a quarter. These have 150 routers, so that lookups ask no third floodfill, and a warm-up of 60 s.
`outage` ran for 110 s, with the kill at 20, the return at 50 and the narrowing at 80. `everyday` ran for 100. No message failed. They ran before the second and third cures below.

| geometric means, ms | before | after | ratio, with its standard error | seeds that were worse |
| --- | --- | --- | --- | --- |
| `outage`, seeds 31 to 42: p50 | 709 | 707 | 1.00 ± 0.004 | 6 of 12 |
| p99 | 3,039 | 2,906 | 0.96 ± 0.07 | 5, and the worst by 41% |
| `everyday`, seeds 31 to 38: p50 | 644 | 644 | 1.00 ± 0.008 | 5 of 8 |
| p99 | 1,337 | 1,326 | 0.99 ± 0.005 | 2 |

Three regressions were real. Each was found by running one failing plan on many seeds, old beside new.

1. **Uploads on an unstated line of 128 kbit/s** timed out, as in seed 10176 of `--loads`. A train had shown eleven times the line's rate. Admission counted what tunnels had taken as gone, and 1.5 s of that as a test of the estimate.
   It now counts what has yet to arrive, and believes over an eighth of an estimate only as far as neighbours have just acknowledged that rate. A first cure measured each destination's arrivals. It did as well on 14 seeds, but needed a rule more.
   **Wrong guess:** that the message had left in one flight, and so seemed alone. Only a third of it had.
2. **Downloads to such a line** timed out too. Its first leases claimed broadband by the 8 Mbit/s that are assumed, and kept that claim after the line was measured. The claim and the credit at rest now go by the rate that is known.
   The price is that a router with no `--up-kbit` gets no first flight through tunnels that it built before it had measured its line.
3. **Credit at rest costs a packet** at each hop of each new tunnel, which is felt when rebuilds have filled the cores. A router that is behind now gives none.

| | before | as it was | cured |
| --- | --- | --- | --- |
| 1: seeds of `regressions/10176` in which an accepted message fails | 0 of 24 | 3 of 24 | 0 of 24 |
| 2: the same for `regressions/unmeasured-downlinks`, seeds 1 to 8 | 0 | 2 | 0 |
| its p99 on seeds 1, 2 and 7, s | 38; 35; 31 | 43; 42; 37 | 30; 31; 29 |
| 3: builds refused in `OutageShortOfCpuTest`'s plan, seeds 1 to 8 | 5.7% | 7.8% | 6.4% |
| on its own seed, where under 20% are due | 10% | 24% | 18% |

The third gain is mostly that one seed's, and within the noise of the others.

**`OverloadedRestartTest` missed 2 of its 60 draws** before the second and third cures, at 51 and 62 s. In both the sender's few lookups or session inits were lost for over 20 s among full relays, and neither end had a transfer under way then.
No cause was found in this change. Forty other draws had a mean of 25.5 s before and 26.0 after, and both a slowest of 35. That test [has missed a draw](../bugs/restart-among-overloaded-relays.md#the-fifth-attempt) after other changes too, so its margin is thin.

## A regression that was merged

None of those checks had an address whose thread is full. In [`OverloadedAddressTest`'s plan](../bugs/hot-addresses-fall-behind.md) the change broke promise 5. On seed 7441, with one part off in each row:

| without | timeouts | median, s |
| --- | --- | --- |
| *nothing* | 82 | 13.2 |
| the new credit | 79 | 16.6 |
| no credit at rest while behind | 45 | 11.8 |
| deeper gateways | 200 | 29.2 |
| short cells that pass | 108 | 24.0 |
| **links that open for any tunnel's credit** | 0 | 7.2 |
| all of the change | 1 | 5.8 |

Nobody reports the queue for a processor, so a link's own window is all that keeps a crowd from a router that is behind. Credit for hundreds of cells opened it on every link.

| a link opens for | timeouts on seeds 7441 to 7443 | 100 kB; 1 MiB, warm, on seeds 201 to 203 |
| --- | --- | --- |
| *before the change* | 1; 8; 0 | |
| any tunnel | 82; 86; 88 | 0.80; 1.58 |
| only a wide one | 0; 0; 13 | 0.98; 1.61 |
| **that, or a chat tunnel with ten cells waiting** | 0; 12; 10 | 0.83; 1.47 |

Only the second row broke promise 5.

**Real,** before that cure, by `lab transfers scenarios/transfers/internet.json --routers 32 --sizes 1MiB --via socket,socks`, on four cores, old and new in turn. Each is the median of five pairs.

| 1 MiB, seeds 52 and 53 | b46096454 | 565db2b15 |
| --- | --- | --- |
| by the socket | 3.07; 2.88 | 1.46; 1.64 |
| by SOCKS | 3.55; 2.96 | 2.47; 2.42 |

A third seed was stopped for want of cores. SOCKS takes a second more than the socket, which was not traced.

## What is left

A receiver with a fast uplink and a downlink of 2 Mbit/s got 1 MiB in 8.4 s from the prototype, and in 7.7 before. Copies have gone newest first since, which was not timed.

For 200 MB, traces show three losses. The sender stands idle for about a second at 3 MiB, until it has a loan: 3fd9f7bd's growth of 14 in `WindowTuner` is the cure to try. A wide gateway's reports of 0.1 to 0.3 s stop it for a second at a time.
And the slowest runs were not traced; a relay that lies on the path twice is the likely cause.
