# Byte streams: credit, and when to say "connected"

*Begun on 2027-01-04, at `2f6cd88`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

All figures were taken on a shared machine. They come from an emulated internet, not part of this repository, on which i2pd and
Tor were measured too: real
router processes, driven through SAM, here with its `steady` scenario at 30 routers, 40 s of warm-up and 60 s of traffic
(seed 1, 1,037 messages). A wait is from a request being due until the application's answer is back.

## Credit of their own

**Problem.** Messages already have flow control: withhold the receipt. But a message fails after 60 s, and a paused download
or a suspended IRC client stalls for longer than that. So a byte stream acknowledges on arrival, and has credit.

**Options.** Virtual time, 1 s round trip, no loss and no congestion window: the time for 24 MiB in
`SpliceTest.creditLetsAMegabyteThroughInEachRoundTrip`, with the constants of `ReceiveWindow` changed.

| window | time | |
| --- | --- | --- |
| fixed at 64 KiB | 383.5 s | |
| up to 1 MiB | 26.5 s | just short of 1 MiB/s |
| up to 2 MiB, growing by what was read lately | 17.5 s | |
| up to 2 MiB, growing by three times that | 15.5 s | chosen |

A fixed 2 MiB would be quickest, but a thousand idle connections could then be promised 2 GiB. Growth follows what was read
*lately*; the first draft counted all that was ever read, so that any long chat would in the end have taken a full share.

In that emulation, with `--bulk 2`, one stream carried 531 and 853 KiB/s between a home line and a server, and on a loopback testnet
1.8 MB/s. With real routers, a reader that slept for 130 s in a 20 MiB download then got every byte.

The first draft also had one allowance for the whole router. That let a visitor exhaust one site and watch another slow down,
which would show that they share a router. It is now per destination, under a backstop four times as large.

## When to say "connected"

**No message for it.** The receipt for the opening message is withheld until the far application has taken the call, so
it serves as the acceptance, and a request and its answer are two messages in all.

**The surprise.** With first bytes riding in the opening we expected first contacts to set the p99. They did not: the 14
slowest messages were all *second* messages, which fell due while the client was still waiting for `STREAM STATUS`, and so
took the rest of that round trip and then their own.

| `STREAM STATUS` for a client that wrote early | p50 | p99 | p99 of follow-ups |
| --- | --- | --- | --- |
| once the far application has accepted (2 runs) | 0.87, 0.95 s | 2.07, 2.07 s | 2.10 s (first run) |
| once the destination is found (3 runs) | 0.81 to 0.91 s | 1.54 to 1.61 s | 1.19 to 1.32 s |

The later runs are of a later commit, so other changes are in them too; leaving the held-up messages out of the first run
gives 1.65 s, which agrees. The price is that such a client sees a refusal as a reset instead of `CANT_REACH_PEER`. An address
that is offline is still reported properly, and a client that waits for its status before writing always gets the whole
truth. So does every SOCKS client, because "connection refused" is worth a round trip to someone setting up a site. Answering
SOCKS early would save curl and Chromium one round trip on each connection; it was not built.

## Resets

A router that is killed would have its sockets closed in order by the kernel, and a cut-off download would look complete. So
`SO_LINGER` is 0 for the whole life of a spliced socket, and is lifted only for an orderly end. A reader learns that the *far*
router has died from an empty message after 45 s of silence. That costs an idle connection one message and its receipt in that
time, and is why `RealClientsIT`'s test of it takes about 49 s.

## What reading the clients' code changed

diva drops, and txi2p chokes on, data that shares a read with `STREAM STATUS`. Since the acceptance and a server's greeting
arrive here in one cell, that would have been the usual case. Hence the 50 ms pause, which ends as soon as the client writes.
