# A transfer's first seconds

2027-01-08. It follows [fast transfers](fast-transfers.md) and [their unpublished tunnels](unpublished-tunnels-for-transfers.md).
Times are medians in seconds, from a line of 100 Mbit/s. *Listed* is `lab transfers scenarios/transfers/internet.json`. *Unlisted* is `unlisted.json --to-line cable`, where both ends have no options.

## The problem

Transfers missed their targets, and nobody knew where the time went. Throwaway counters in the simulator gave each hop's cells in every 50 to 200 ms, with every build, report and loan.
They first showed a fault of the lab: a script's tasks ran at the router's last turn, so **earlier simulated transfers began up to 0.1 s before their clock**.

## The timelines

Simulated, from a few traces of each size. A round trip is 0.6 s, and that of the longest of a route's seven links about 0.2.

| 100 kB: 110 cells | |
| --- | --- |
| 0 | 31 cells leave on each of two routes. That is a new link's window; the credit is 40 |
| 0.1 to 0.3 | the rest follow in one or two more flights, each a round trip of the longest link later |
| 0.5 to 0.9 | the last arrive. About four of the 770 packets were lost, and cost a link's round trip |
| 1.0 to 1.1 | the receipt |

| 1 MiB and 20 MB | before | now |
| --- | --- | --- |
| the first flight, on two small leases | 256 datagrams | 512 |
| a listed receiver asks for wide tunnels | 0.4 | 0.3 to 0.4 |
| the same, for a byte stream's frames of 16 KiB | 0.9 to 1.7 | at the first flight too |
| an unlisted one, which waits for a queue in a published tunnel | 0.8 to 2.2 | 0.6 to 1.4 |
| from then until the first serves | 0.6: a build and an echo | 0.3 |
| the sender has a listed receiver's lease | 1.1 to 1.9 | 0.7 to 1.1 |
| the receipt for 1 MiB: 0.15 to send, a round trip, and 0.3 for the slowest of 40 lost packets | 2.4 | 2.1 |
| 3 MiB are out, and the sender waits for a loan until | 2.5 to 3.5 | 1.8 to 2.8 |
| the first loan | about 5 MiB, and a second wait of 0.5 s | 12 MiB |
| the rest, at the speed of the line unless one relay carries it twice, and a last round trip | 5.5 to 6.2 | 5.1 to 5.4 |

## What each change gains

Simulated, 16 or 18 pairs, with one change switched off. A change reshuffles the paths, so **differences under 0.3 s for 20 MB are noise**.

| change | measured on | without | with |
| --- | --- | --- | --- |
| the loan is 14 times what was read, and not 6 | 20 MB, listed | 5.78 | 5.12 |
| both wide leases get as much in flight | the same | 5.68 | 5.12 |
| a wide tunnel serves before its echo | the same | 5.57 | 5.12 |
| a transfer's first window at a lease is doubled | 1 MiB; 20 MB, unlisted | 2.56; 6.68 | 2.37; 6.13 |
| the sender announces a transfer | 1 MiB in messages of 16 KiB, listed | 2.22 | 2.21 |

The first three share one run for "with", which may have been lucky: on another seed all changes together gave 5.43, against 5.51 before.
The last shows no gain, probably because the doubled first flight now holds 256 KiB too. It stays for a sender with one lease or a smaller window.
Not timed apart: new leases are offered at once; an overtaken ACK no longer withdraws a loan; tunnels for transfers are not replaced for sharing a relay;
a byte stream's window opens in two round trips, and reaches 3 MiB at an unlisted address, where it had 1.

## Real processes

The commits before and after ran alternately, with three seeds. Six networks ran side by side on a quiet machine, with `--routers 50 --set warmup_s=15`, on four to seven cores each.
These are medians of three to twelve transfers, with the slowest in brackets. Guards and paths differ between runs.

| | before | after | target |
| --- | --- | --- | --- |
| 100 kB by SOCKS, unlisted, which no change should affect | 1.36 (2.2) | 1.24 (2.2) | 1.0 |
| 1 MiB by the socket, listed | 3.7 (9.5) | 2.6 (3.8) | 1.5 |
| by SOCKS | 3.2 (6.8) | 2.8 (5.9) | 1.5 |
| by SAM | out of time | 3.4 (3.9) | 1.5 |
| 1 MiB by the socket, unlisted | 3.0 (3.6) | 2.7 (3.3) | 1.5 |
| by SOCKS | 2.9 (4.7) | 2.4 (3.5) | 1.5 |
| by SAM | 4.6 (5.6) | 3.6 (**9.2**) | 1.5 |
| 20 MB by the socket, listed | 6.2 (16.5) | 5.7 (5.9) | 5 |
| 20 MB by the socket, unlisted: each run | 6.5, 15.3, 6.5 | 6.2, 10.2, **24.6** | 5 |
| by SOCKS | 6.1, 6.7, 5.8 | 5.0, 6.1, **24.5** | 5 |
| by SAM | 7.5, 15.9, 18.2 | 6.3, 18.9, out of time | 5 |
| 200 MB by the socket, listed | 46.1, 44.0, 26.4 | 33.1, 34.3, 29.7 | 27 |
| loopback, MB/s by the socket; SOCKS; SAM | 11.3; 15.1; 15.7 | 14.8; 15.0; 15.5 | 17 |
| a tip of 300 MB from 20 Mbit/s, once, on four other cores | | 203 | 190 |

**No target is met, and no gain shows for 20 MB between unlisted routers.** The slow real runs were not traced. The simulator has such runs before and after, for want of a wide path.

Tor 0.4.9.11 and Hollowmere, by SAM, ran on one emulated internet of 40 routers with these lines, between the same seven pairs, for 30 s each. Other work had filled the machine meanwhile.

| KiB/s, from | Tor | Hollowmere |
| --- | --- | --- |
| five senders with 100 Mbit/s | 187 to 351 | 1,127 to 2,929 |
| 20 Mbit/s | 192 | 912 |
| 8 Mbit/s | 338 | 658 |

## What it costs elsewhere

Simulated. `everyday` and `overload`, as in [the earlier runs](fast-transfers.md#where-it-stands) with seed 3, give the same counts and percentiles with the five changes above on and off.
A chat's p99 beside 20 MB was 0.99 to 1.18 times its own in five runs, and **1.36 in one**, of 0.90 s alone and 1.22 beside it. Only the 0.99 had 10 s of chat alone for each pair, and the others 1 s.
[The surge on real processes](../bugs/surge-fails-ordinary-messages.md#after-the-changes-to-transfers) kept its rule.

| `attachments --routers 150 --duration 80 --set warmup_s=40` | seed 25 | seed 2 |
| --- | --- | --- |
| p99 of about 140 messages, before | 8.4 | 5.4 |
| after; the target is 7 | 7.8 | 5.5 |
| after, with the excused messages, so of about 360 | 8.1 | 6.8 |
| the bound for those: each sender's messages in turn at 95% of its line, a lookup and a round trip | 7.3 | 6.1 |

## The limits behind the misses

- **100 kB** pays a round trip, one or two of the longest link for credit, and one for a lost packet. Only the credit can go, and that lost: see below.
- **1 MiB** cannot take under about 2.0 s while wide tunnels are built on demand: half a round trip to ask, a build, half to answer, and then 1.05 s. Two small tunnels carry about 1.1 MB/s, which is no quicker.
  An upload by SAM first spends a round trip on 64 KiB, since a responder's opening credit [would count its visitors](fast-transfers.md#what-it-gave-away).
- **20 MB** pays 0.9 s for the lease, 2.3 of the line and 0.9 for the last round trip and losses. The other second is the wait at 3 MiB, until the reader has acknowledged two messages. More in flight would fail a reader that needs 8 s for each.
  An unlisted receiver adds 0.7 s, which keeps strangers from dating its transfers.
- **Runs of 14 to 20 s have no wide path.** Of three that were traced, one sender had no wide guard. Two ends were new addresses, whose own samples of 12 and 14 relays held no wide path; one still had none among 26.
  Drawing from the router's sample would help those, but a peer could then make one router's addresses share their hops, so it was not tried.
- **200 MB** needs 22.6 s of the line, and that start. A relay that lies on a path twice halves it: the traces of 20 MB have plateaus of 5,480 cells a second, which is half of such a relay's line. Among 50 routers only 15 are wide, so that is the likely cause. The real runs were not traced.
- **The tip** took 5.8 s to join, 7.2 to hash and encrypt, 6.1 to prove, 169.6 to send, and 14.8 for the second copy and the letter. The pacer uses 95% of a line, so the padded file cannot be sent in much under 170.
  The desk then took 132 s to fetch it, which was not traced.
- **Loopback** cannot pass 17.7 MB/s for the same reason, and the best runs had 17.3. The rest [was the sender's thread](fast-transfers.md#the-limits-behind-the-misses), and was not profiled again.
- **`attachments`** is within an eighth of what its senders' lines allow. The slowest messages wait behind their own stream's on 4 Mbit/s.

## What lost, and wrong guesses

- **Opening credit for every tunnel** ("Give every tunnel opening credit for a page"; not all of its tests pass). A tunnel's first cell earned 80 credits, and links opened as far. 100 kB went from about 1.05 to 0.90 s between unlisted routers.
  Neither half gained alone: 1.13 before, 1.14 and 1.11 with one, and 0.98 with both, at 128 credits. `everyday` and `overload` were as before.
  But `LimitedUplinkTest`'s 200 kB no longer got through relays that had narrowed to 200 kbit/s, a hidden server among nine relays drew a fourth guard, and a test of queues no longer met one. The first two were not traced.
  Pages were also 6 to 9% slower into downlinks of 2 and 0.5 Mbit/s.
- **A first window of 192 or 256 datagrams gains a listed receiver nothing**: 2.00 and 1.98 against 1.96. It helps an unlisted one by making the queue that it waits for.
- **Opening wide tunnels with 1,024 credits**: 5.11 against 5.09.
- **Not calling a new tunnel's first wait for credit a queue**: 2.08 against 2.12 for 1 MiB.
- **That real processes are much slower than the simulator.** With enough cores most transfers are within a quarter of it.

**Where the code is.** What this entry describes was speed work. It is in commit 3fd9f7bd, and was [left out of the tree](../decisions/sorting-a-refused-change.md).
