# `10621445` against the last release, the first that worked, Tor and i2pd

*2027-01-10. All figures are real.*

**The answer.** A message costs a fifth less CPU than at `4498513b`, and a router 3 MiB less memory. Calm waits are the same, and repair after a kill is faster. None of its messages failed.
Its p99 is a sixth of Tor's. **It still takes twice Tor's CPU, and one of three storms of 1,000 routers missed its limit.**

| the aim, on `steady` | measured | |
| --- | --- | --- |
| no more CPU for each message than Tor | 2.05, 2.04 and 2.00 times Tor's. [A profile](../decisions/flat-path.md#where-the-rest-goes) | **missed** |
| under 20 bytes for each byte | 22.7, 23.1, 22.8 | **missed** |
| at most 44 MB | 40 MiB, which is 42 MB | met |
| a p99 no worse than `4498513b`'s | Side by side at `0d4a7476`, 1.03, 0.98 and 1.04 times. At `10621445`, in another run, 0.97, 0.98 and 1.00 | a tie |
| repair no worse than `4498513b`'s | Side by side at `0d4a7476`, on full cores, a p99 of 3.3 to 3.7 s against 5.9 to 20.7 | met |

## The method

[The emulated internet](against-i2pd-and-tor.md), with 100 routers, 375 destinations and SAM or SOCKS clients, on quiet virtual machines of 32 cores (AMD EPYC). The seeds were 881101, 881102 and 881103, and every cell has them in that order.
Each run had a fresh machine, and six networks at once on separate cores: two systems with three seeds each. So they ran **side by side, and not in turn**. CPU compares best within one run.

| run | systems, and the cores of each network | the virtual cores waited for the host's |
| --- | --- | --- |
| 1 | `e2258d34` on 6, i2pd 2.45.1 on 4 | 150 s |
| 2 | `4498513b` on 5, `0d4a7476` on 5 | 935 s |
| 3 | `10621445` on 6, Tor 0.4.9.11 on 4 | 59 s |

**`steady` was changed, to fit a kill into a quarter of an hour.** It had 200 s of warm-up in place of 240, and 480 s of traffic in place of 660. The costs are of those 480 s.
15 s later a tenth of the routers were killed within 10 s, and each returned after 30. The traffic ended 85 s after the first kill. Hollowmere's routers made their first starts over 40 s.

The peers are Debian 12's. i2pd had the five tunnels each way at which it does best. Waits are in seconds, and leave out the [excused](../../scenarios/FORMAT.md). The floor is 0.84 at p50 and 1.56 at p99.
In these runs every destination was reached in the warm-up, and no system duplicated, reordered or corrupted a message.

## Calm

Of 38,150, 35,865 and 37,366 messages. CPU is in ms for each confirmed message, bytes are on the wire for each confirmed byte, and memory is the median PSS in MiB.

| | failed | p50 | p99 | first contacts, p99 | CPU | bytes | memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e2258d34` | none | 0.81, 0.72, 0.69 | 1.76, 1.57, 1.48 | 1.76, 1.57, 1.54 | 16.8, 17.2, 16.9 | 43.3, 43.7, 43.5 | 41.8, 41.8, 41.7 |
| `4498513b` | none | 0.78, 0.74, 0.66 | 1.54, 1.44, 1.30 | 1.83, 1.70, 1.52 | 16.4, 17.0, 16.8 | 23.6, 23.9, 23.7 | 42.9, 43.2, 42.9 |
| `0d4a7476` | none | 0.82, 0.71, 0.69 | 1.59, 1.41, 1.36 | 1.86, 1.65, 1.60 | 13.0, 13.3, 13.2 | 22.9, 23.1, 22.9 | 40.3, 40.1, 40.1 |
| **`10621445`** | none | 0.76, 0.72, 0.66 | 1.50, 1.40, 1.31 | 1.78, 1.64, 1.55 | 12.1, 12.5, 12.2 | 22.7, 23.1, 22.8 | 40.1, 40.0, 40.2 |
| Tor | 0, 3, 1 | 1.29, 1.13, 1.02 | 9.7, 8.7, 7.9 | 11.7, 11.2, 9.7 | 5.9, 6.1, 6.1 | 25.1, 25.4, 25.4 | 38.4, 37.9, 38.4 |
| i2pd | 917, 1,260, 1,179 | 1.14, 1.06, 0.99 | 5.0, 5.1, 4.4* | never | 16.9, 17.6, 16.7 | 55.3, 57.0, 56.2 | 5.8, 5.7, 5.8 |

\* Among confirmed messages: more than 1% failed, so the true p99 is for ever.

First contacts are no faster than at `e2258d34`.

## After the kill

Of about 6,350, 5,500 and 6,680 messages. A restart lasts until a probe reaches the destination.

| | failed | p99 | restart, median | the slowest |
| --- | --- | --- | --- | --- |
| `e2258d34` | 0, 15, 0 | 2.98, 3.45, 3.01 | 6.4, 6.5, 5.6 | 7.3, 8.1, 7.9 |
| `4498513b`† | none | 5.9, 20.7, 12.6 | 20.0, 19.2, 20.5 | 28.0, 31.7, 32.9 |
| `0d4a7476`† | none | 3.7, 3.5, 3.3 | 13.7, 13.5, 12.6 | 16.2, 16.1, 15.3 |
| **`10621445`** | none | 1.55, 1.75, 1.53 | 4.7, 4.5, 4.3 | 6.5, 6.1, 5.2 |
| Tor | 712, 810, 787 | 44, 47, 44* | 19.7, 18.6, 16.5 | 30.8, 31.5, 22.1 |
| i2pd | 618, 535, 746 | 48, 46, 50* | 25.3, 24.5, 24.5 | 45.2, 59.3, 43.8 |

† Sixty JVMs started at once on a host that was short of CPU. **Compare these two rows only with each other.** Over that whole run the drivers were 15 to 84 ms late at p99, where the limit is 10.

## The limits

- i2pd's driver was 58 to 85 ms late at p99, so its waits are a rough guide. The others' were under 3 ms late while calm. [i2pd 2.56 is better](against-i2pd-and-tor.md), and was not to hand.
- Kills are silent, which is hard on the peers' TCP links. The networks are small and private.
- **A first run was spoilt.** It started 100 routers of `4498513b` and 100 of `b4609645` in the same moment on seven cores. In five of the six networks the driver gave up on some routers, 1, 5 and 0 of the new and 3, 2 and 30 of the old, and up to half of the messages failed.
  Its reason was not kept. Probably `SESSION CREATE` failed after its 55 s, and the driver does not try again. That did not recur with more cores and spread starts. Tor took 6.1 to 6.3 ms a message there.

## A storm of 1,000 routers

At `21841209`, alone on such a machine, once for each seed. The limits are no failure, no ten seconds with a p99 over 3 s, and restarts within 20 s.

```
chrt --batch 0 ./hollowmere bench scenarios/everyday.json --routers 1000 --ramp 125 --duration 200 --set warmup_s=50 --seed SEED \
    --set 'events=[{"at_s":60,"kind":"kill","share":0.1,"over_s":30,"back_after_s":30}]' --out DIR
```

| seed | failed, or broken promises | the worst ten seconds' p99, ms | slowest restart, s | busy cores, calm and at the peak | |
| --- | --- | --- | --- | --- | --- |
| 881301 | none | 2,295 | 8.7 | 55%, 85% | passed |
| 881302 | none | 2,829 | 8.8 | 56%, 88% | passed |
| 881303 | none | **3,153** | 8.5 | 51%, 89% | **failed** |

The worst waits came 10 to 30 s after the first kill, before any router had returned. The virtual cores waited 158, 16 and 133 s for the host's.

## Upgrading

Twenty-three real routers of `bac96f4a` or `4498513b` stored three kinds of mailbox with 244 unread messages, their keys, chats, a newsroom with two desks and a backup, and a private site's readers. They were then upgraded to `b4609645` by [the guide](../../docs/guides/upgrade-a-network.md), while mail kept coming.
Each release was tried with clean stops, and with kills that also cut the first starts short. `4498513b` with kills was tried again with `10621445`. **All five opened whole.**

Seven of `4498513b`'s guides were run as written against `b4609645`: an application, the chat, a newsroom, and the four on hosting. So were the `short` plans of its harness for `router`, `drops` and `slots`.
The one difference was that `keys export` with no passphrase needs `--plain`, as [the changelog](../../CHANGELOG.md) says. It stopped one guide and all three plans. With a passphrase set, the plans kept every rule that they check.
No command or option in that release's `--help` has gone, apart from the lab's, which were not compared. Its guides for bridges, packages, sleeping devices and replacing hosts were not run.
