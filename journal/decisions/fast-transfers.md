# Transfers at the speed of the line

2027-01-08. *Simulated* means `lab transfers scenarios/transfers/internet.json --simulated`, and *real* the same without that option. The senders have 100 Mbit/s, and times are medians in seconds.
*Old* is the tree just after [the one controller](one-controller.md) was merged. [A later entry](a-transfers-first-seconds.md) has newer figures.

## The problem

A short message waits about as long as distance makes it. 20 MB took 17 s, of a bound of 2.2, and nothing passed 2.6 MB/s. The simulator gave nearly the same times as real processes
(3.2 s against 3.0 for 1 MiB, and 17 against 18 for 20 MB), at a core-minute for a dozen transfers. So the design was worked out there, from traces of windows and reports.

## The design

- **A fourth class of tunnel, wide.** A hot tunnel reserves 2.5 Mbit/s, so a server has room for ten, and a transfer took up to sixteen each way. A wide one has the same relays and a twelfth of the reservation.
  Both ends ask for two after 256 KiB have begun. They serve 0.4 to 1.4 s later.
- **Credit that follows the rate**, up to 4,096 cells. A relay keeps memory for all credit, and could never take it back. So a sender now returns what it has not needed for 2 s.
- **Loans.** The limits on memory for messages defend against slow senders, and stay as they are. A receiver lends a quick reader up to 13 MiB beside them, and says so in five spare bits of the ACK.
- **No empty round trip.** SOCKS replies early where no error is lost by that, and a caller's first frame grants 1 MiB. SAM's status line still waits for the peer, unless the client has sent data before it.
- **Chunks in flight** follow the rate and the quickest answer, from 8 to 48. A file was already uploaded only once: the other hosts copy it.

## What each part gains

20 MB, simulated, nine pairs, with one part switched off in each row. Differences under 0.5 s are within the spread.

| without | median | slowest |
| --- | --- | --- |
| *nothing* | 5.6 | 6.4 |
| wide tunnels, so with the old steps to hot ones | 13.7 | 16.0 |
| loans | 8.8 | 11.3 |
| credit that follows the rate, so 512 cells at most | 8.2 | 14.3 |
| windows that start at 2 MiB, and the next row | 7.6 | 9.5 |
| ignoring short queues, and recovering in a round trip | 5.5 | 7.9 |
| opening a link's window at once | 6.4 | 10.5 |
| keeping to wide leases | 6.1 | 7.4 |
| a replay window of 7,168, so 4,096 | 5.5 | 8.9 |
| all of them (old; eleven pairs) | 17.2 | 25.6 |

Choosing a route once for a burst, the shorter scans of what is in flight, the early SOCKS reply, the opening credit, the chunks' window and reading a long line faster were not timed apart.

## Where it stands

Old and new ran alternately, three times, with several real networks side by side on 32 cores. **The rows with a star are spoilt:** 140 routers shared eight cores after only 12 s of warm-up.
There, one new network gave no result in time, and single transfers of 1 MiB took up to 10 s. A relay that is short of CPU refuses wide tunnels, which may be why. That was not traced.

| real | old | new | target | simulated: old; new |
| --- | --- | --- | --- | --- |
| 100 kB by SOCKS\* | 2.7 | 1.6 | 1.0 | |
| 1 MiB by the socket; SOCKS; SAM\* | 2.9; 4.4; 4.9 | **3.7**; 3.1; 2.9 | 1.5 | 2.75; 2.1 |
| 20 MB, those three together\* | 24 (14 to 38) | 9.1 (5.8 to 26) | 5 | 17.2; 5.9 |
| 200 MB by the socket | 84 to 170, earlier | 27.3, 27.7, 28.0 | 27 | new: 26.0 |
| 200 MB by SOCKS | 113, earlier | 29.7, 31.2, 36.5 | 27 | |
| loopback, MB/s by the socket; SOCKS; SAM | 4.8; 5.8; 6.0 | 11.7; 17.1; 14.8 | 17 | |
| a tip of 300 MB from 20 Mbit/s, one run by itself | 378, earlier | 190.5 | 190 | |

SAM's figures had opening credit from the responder too, which [has gone](#what-it-gave-away), so an upload by SAM now takes a round trip or two more.
**The lab's routers are listed, so the rows for the socket and SAM do not hold for a receiver with the default options.** Downloads, as by SOCKS, come in through unpublished tunnels, and keep their speed.
The tip's figure is from before hosts kept their tunnels small, which makes tips slower again. One of 30 MB then took 42 s, and was sent at 1.5 MB/s. By extrapolation, 300 MB take about 230 s.
Another real run of the new code, with 40 routers on three cores of an overloaded machine, gave 1.38 s for 100 kB by SOCKS, and 3.3 and 3.0 s for 1 MiB by the socket and SOCKS.
So **no real run shows a gain for 1 MiB by the socket**, and it may be slower than it was. It needs a run on a quiet machine.

| simulated | old | new |
| --- | --- | --- |
| `attachments --routers 150 --duration 80 --set warmup_s=40`, seeds 25 and 2: p99, of about 140 messages | 12.2; 9.8 | 8.1; 5.7 |
| `everyday`, likewise: p50; p99 | 0.73; 1.41 | 0.72; 1.44 |
| `overload`, 80 routers: confirmed; timed out | 44,435; 2,378 | 45,027; 2,153 |
| a chat's p99, alone and beside 20 MB between the same routers | 0.86; 0.81 | 0.86; 0.87 |
| the same beside 10 MB, into home lines of 10 Mbit/s | 0.93; 1.46 | 0.99; 1.25 |

`FastTransferTest` kills a hop in the middle of a transfer. Tor 0.4.9.11 and Hollowmere also ran on one emulated internet, of 40 routers with these lines, between the same seven pairs, for 30 s each.
From the four senders with 100 Mbit/s, Tor carried 240 to 360 KiB/s, and Hollowmere by SAM 1,877 to 4,894. From the three on home lines it was 90 to 198, and 331 to 643.

## The limits behind the misses

- **100 kB** is 110 cells, and a small tunnel's first credit is 40. That and a lost packet make 1.05 s on an open stream, in the simulator.
- **1 MiB** is over before wide leases can reach the sender, at 1.3 to 1.7 s. Until then it has two leases of 128 datagrams, through relays of 8 Mbit/s. Only tunnels that are always wide would reach 1.5 s, and they would favour liars for all traffic.
- **20 MB** pays that start, 2.3 s of the line and a last round trip. It also waits about 0.7 s at 3 MiB, until the reader has shown itself quick.
- **Loopback** is bound by the sender's thread, at 70 to 90 µs a cell on a busy machine, with the quick compiler: a quarter in ciphers, a fifth in the kernel, a seventh in collections. The socket adds a ninth for JSON and base64.
- **The tip** began to send at 16 s: 5 to join and ask, 7.4 to hash and encrypt, and 3.7 to prove. The line took 166 s, and the second copy and the letter 8.6.
- **A source on a faster line** has a heap of 48 MB, and so no loans. Its window stays at 3 MiB.
- **With no wide guard**, which by arithmetic is 9% of routers, four home lines carry 2.8 MB/s. The one desk that fetched 300 MB took 103 s, which fits that; its guards were not looked at.
- **An upload to a hidden site by a byte stream** has 1 MiB of credit at most, as before, since that address's own memory for windows was not enlarged.
- **Mailboxes** were timed only before: 8.9 s for 1 MiB. They had the worst ratio after tips, and nothing was done for them in particular.

## What it gave away

A second reader found two leaks in the first version.

- **The responder's opening credit** fell with each open connection, so a stranger could count a hidden site's visitors. Only callers give it now. A site can still read that count off a SAM client that calls it.
- **The lease set changed within seconds of a transfer's start**, so anybody with an invitation could date a tip. A newsroom's host, and any address on an unlisted router, now keeps its published tunnels as they are, so what is sent to it has two small ones.
  Keeping them always wide was written too, and dropped: a guard is told the class, and would know a host by its idle wide tunnels.
  **An address on a relay [still shows it](../bugs/leases-show-a-transfer.md).** By reading, it always did, from about 800 kB, or from 140 kB with a queue. The cure is wide tunnels beside the published ones, offered only to the sending stream. That needs a third pool, and was not built.

A sender that is fast enough to be offered a loan also sees when others hold one. And hops of wide tunnels are drawn only among relays that claim 20 Mbit/s, as those of hot ones were.

## What lost, and wrong guesses

- **A relay's usual memory for loans** was too small. One relay that was both the endpoint and the gateway dropped 800 datagrams, which took 2.3 s to repair. Wide tunnels got a share of their own.
- **Taking the new shares from the streams'** cost a router two of its seventeen addresses. The heap's limit rose by 96 MiB instead.
- **Links that grow eightfold in slow start** gained nothing once windows opened at once: 5.8 s against 5.6.
- **A narrow lease's first window of 300 datagrams** took 1 MiB from 2.45 to 2.07 s, but two of fifteen took over 4.
- **Faster credit on small tunnels**, and not calling the first wait for it a queue, changed nothing that fifteen pairs could show.
- **A loan from the first byte** was not tried. A slow reader would be sent more than it can read before the deadlines.
- **Replying early to every SOCKS request** would turn each "connection refused" into a reset.

These were switches of a few lines, and were not committed.

**Where the code is.** What this entry gained after bac96f4a describes commit 3fd9f7bd, whose speed work was [left out of the tree](../decisions/sorting-a-refused-change.md).
