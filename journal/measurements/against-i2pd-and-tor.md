# Against i2pd and Tor

*Begun on 2027-01-04, at `1781f47`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The question.** Is Hollowmere's p99 five times lower than the better peer's, with a hundred times fewer failures?

**The method.** Real processes on an emulated internet in network namespaces, with `everyday`'s distances, 0.5% loss and capped
lines but no NAT: 100 routers, 375 destinations, three hops each way. The tool is not part of this repository. It drives Hollowmere and
i2pd through SAM, and Tor's onion services through SOCKS. A wait runs from a request being due until the application's answer is back.
A seed gives all three the same routers, load and kills. `steady` is 11 minutes of ordinary churn; `storm` is 5 minutes, in one of which
a tenth of the routers die. The floor is 0.84 s at p50 and 1.56 s at p99.

Each run had 4 cores (Tor) or 8 to itself, on virtual machines whose speeds differ. The emulator's p99 lateness was at most
0.9 ms and the driver's 2.6 ms, against a limit of 10. Hollowmere was at `6b5a9d5`, and Tor was 0.4.9.11. **i2pd was Debian 12's 2.45.1**, with
the five tunnels each way at which it does best; 2.56 is better, was not to hand, and is quoted below from earlier single runs.

Every run is shown, as seeds 1 / 2 / 3. Failures leave out messages whose own sender or receiver was down or had just joined, by one rule for all.

| `steady` | Hollowmere | i2pd 2.45.1 | Tor |
| --- | --- | --- | --- |
| p50, s | 0.74 / 0.65 / 0.79 | 1.03 / 0.95 / 1.10 | 1.19 / 1.06 / 1.21 |
| p99, s | 1.42 / 1.30 / 1.52 | 11.0* / 16.1* / 6.7* | 9.4 / 18.8* / 9.0 |
| p99 of confirmed first contacts, s | 1.65 / 1.51 / 1.76 | 29.1 / 29.0 / 11.5 | 11.9 / 37.5 / 10.9 |
| failed, of about 53,000 | 0 / 0 / 0 | 1,890 / 1,614 / 1,867 | 108 / 1,699 / 75 |
| CPU per confirmed message, ms | 16.0 / 14.4 / 18.3 | 16.4 / 14.1 / 18.6 | **8.0 / 10.3 / 6.6** |
| PSS of a router, MiB | 40 / 41 / 41 | **5.8 / 5.8 / 5.8** | 38 / 38 / 38 |
| wire bytes per confirmed byte | 52 / 52 / 52 | 56 / 55 / 56 | **26 / 27 / 26** |

| `storm` | Hollowmere | i2pd 2.45.1 | Tor |
| --- | --- | --- | --- |
| p50, s | 0.72 / 0.63 / 0.83 | 1.13 / 1.00 / 1.22 | 1.52 / 1.51 / 3.23 |
| p99, s | 1.57 / 1.43 / 1.70 | 37.2* / 38.3* / 37.1* | 46.3* / 45.1* / 49.6* |
| failed, of about 22,000 | 0 / 0 / 0 | 1,302 / 1,218 / 807 | 2,932 / 3,556 / 4,790 |
| CPU per confirmed message, ms | 20.1 / 19.2 / 23.1 | **16.8 / 15.2 / 16.4** | 18.1 / 17.2 / 23.4 |
| wire bytes per confirmed byte | 54 / 54 / 57 | 54 / 53 / 56 | **31 / 32 / 35** |

\* Among confirmed messages: more than 1% failed, so the true p99 is for ever.

No run of any system duplicated, reordered or corrupted a message.

**The result.** On `steady` the p99 is 6.6, 12.4 and 4.4 times lower than the better peer's. So the third seed misses the five, against
an i2pd figure that leaves out the 3.5% which failed. On `storm` it is over 20 times lower. No message failed, where the better peer lost
1,882 on `steady` and 3,327 on `storm`.

**Where a peer wins.** Tor sends half the bytes and, when little is dying, uses half the CPU. Hollowmere pays there for second copies,
keepalives and renewals every 8 s, and here it is over its own budget of 50 bytes. i2pd needs a seventh of the memory, and less CPU in a storm.

**What flatters us.** The earlier runs of i2pd 2.56 on this network had a p99 of 11.3 s on `steady`, with 0.19% failed and 40 wire bytes per
byte, and 2.2% failed on `storm`: far fewer failures than 2.45.1, and fewer bytes than Hollowmere. Kills are silent, which is hard on
TCP links; when dead peers sent resets, Tor failed 1.3% of `storm`. And these are small private networks. The public ones carry far more,
and have been attacked for twenty years.

## Again, on 2027-01-05

The same method and peers, on seed 4, one run each. Hollowmere was `7abdc0f2` with the start-up cache of `95993f5b`.

**The machine was overloaded with other work**, and the runs were made at different times, at a raised priority. A lateness in bold is over the limit of 10 ms, so those waits are only a rough guide.
CPU cannot be compared: an earlier pair of `steady` runs, whose driver was over 100 ms late, took 20 ms a message for i2pd and 21 for Tor. It failed 1,651 and 2,982 messages, with p99s of 23 and 40 s.

| `steady` | Hollowmere | i2pd 2.45.1 | Tor |
| --- | --- | --- | --- |
| p50, s | 0.71 | 1.07 | 1.17 |
| p99, s | 1.9 | 14* | 38* |
| failed | 0 of 52,949 | 1,724 of 52,949 | 3,285 of 52,949 |
| wire bytes per confirmed byte | 28.9 | 55.0 | 28.1 |
| PSS of a router, MiB | 39.0 | 5.9 | 38.3 |
| CPU per confirmed message, ms | 36 | 37 | 41 |
| the driver's p99 lateness, ms | **71** | **91** | **45** |

| `steady` with 60 ms of jitter | Hollowmere | i2pd 2.45.1 | Tor |
| --- | --- | --- | --- |
| p50, s | 1.15 | 1.48 | 1.84 |
| p99, s | 2.3 | 21* | 46* |
| failed | 0 of 52,949 | 1,529 of 52,949 | 4,040 of 52,949 |
| wire bytes per confirmed byte | 27.8 | 56.5 | 27.3 |
| PSS of a router, MiB | 38.6 | 5.9 | 38.5 |
| CPU per confirmed message, ms | 33 | 27 | 28 |
| the driver's p99 lateness, ms | **61** | 4 | 6 |

| `storm` | Hollowmere | i2pd 2.45.1 | Tor |
| --- | --- | --- | --- |
| p50, s | 0.75 | 1.13 | 2.86 |
| p99, s | 1.7 | 40* | 51* |
| failed | 0 of 22,492 | 1,349 of 22,492 | 4,498 of 22,492 |
| wire bytes per confirmed byte | 32.1 | 54.8 | 36.7 |
| PSS of a router, MiB | 38.4 | 5.5 | 37.5 |
| CPU per confirmed message, ms | 44 | 38 | 57 |
| the driver's p99 lateness, ms | **58** | 9 | **15** |

**The result.** Hollowmere's bytes have fallen from 52 to about Tor's, though Tor still sends slightly fewer in a calm network. i2pd needs a seventh of the memory.
Tor failed far more on this seed than on the three above, also in its run that was within the limit. The cause was not traced, so those three are the fairer guide to Tor.
The comparison of CPU should be repeated on a quiet machine.
