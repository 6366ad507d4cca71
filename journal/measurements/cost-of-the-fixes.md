# What the fixes after `557cbaf4` cost

2027-01-05. **Simulated**, at 400 routers. Each later commit ran alternately with `557cbaf4` on a quiet machine, with seeds 2701 to 2703. Each cell is the range of the three runs. Later commits are [below](#later-fixes).

    ./hollowmere sim scenarios/NAME.json --routers 400 --duration 300 --seed 2701 --crypto stand-in --out out    # 540 s for restart

| | | `557cbaf4` | `2affeaa6` | `934fa60e` |
| --- | --- | --- | --- | --- |
| `everyday` | p50, ms | 646 to 712 | 641 to 675 | 616 to 704 |
| | p99, ms | 1,309 to 1,423 | 1,404 to 1,534 | 1,367 to 1,563 |
| | packets per router a second | 54 to 56 | 61 to 66 | 60 to 64 |
| | bytes on the wire for each byte | 22.1 to 22.7 | 23.1 to 23.7 | 22.9 to 23.7 |
| | forming when all start at once, p99, s | 8.8 to 8.9 | 12 to 37 | 13 to 15 |
| `outage` | p99, ms | 2,361 to 2,762 | 2,744 to 3,412 | 2,878 to 3,108 |
| | packets per router a second | 156 to 159 | 174 to 176 | 173 to 177 |
| `restart` | p99, ms | 1,563 to 1,694 | 1,873 to 2,038 | 1,885 to 2,026 |
| | slowest restart, s | 9.3 to 13.4 | 9.1 to 9.8 | 9.7 to 9.9 |
| `idle` | packets per router a second | 10.7 to 11.7 | 10.4 to 12.0 | 10.5 to 11.9 |

Seed for seed, the p99 of the first three scenarios is 4 to 22% higher at `934fa60e`. No unexcused message failed, and no promise was broken, in any run. The simulations themselves took 1.5 times the CPU.
The fixes were not measured one by one. Each `bug-*.md` gives what is known of its own cost. A real router's memory and start have not been compared yet.

## Later fixes

2027-01-06. The same command and seeds, with the two commits run alternately. `restart` and `idle` were not run. No unexcused message failed, and no promise was broken.

| | | `7894c4fb` | `338c7f5d` |
| --- | --- | --- | --- |
| `everyday` | p50, ms | 616 to 704 | 635 to 656 |
| | p99, ms | 1,367 to 1,563 | 1,383 to 1,501 |
| | packets per router a second | 60 to 64 | 59 to 64 |
| `outage` | p99, ms | 2,878 to 3,108 | 2,809 to 3,361 |
| | packets per router a second | 173 to 177 | 174 to 176 |

Seed for seed, the p99 moved by -4 to +8%. The simulator has no disks, so this says nothing of [erasing deleted rows](../bugs/deleted-rows-stay-on-disk.md) or of a host's reading back its store.

## At the end

2027-01-06. The same command and seeds, alternately with `557cbaf4`, with the four scenarios run side by side. A few fixes of the router came later, among them [the shares of its work](../bugs/one-address-spends-shared-work.md), and are not measured here.

| | | `557cbaf4` | `eaec065a` |
| --- | --- | --- | --- |
| `everyday` | p50, ms | 646 to 712 | 635 to 656 |
| | p99, ms | 1,309 to 1,423 | 1,383 to 1,501 |
| | packets per router a second | 53 to 56 | 59 to 64 |
| | bytes on the wire for each byte | 22.1 to 22.7 | 22.8 to 23.5 |
| | forming when all start at once, p99, s | 8.8 to 8.9 | 12 to 16 |
| `outage` | p99, ms | 2,361 to 2,762 | 2,870 to 3,684 |
| | packets per router a second | 156 to 159 | 175 to 177 |
| | unexcused messages that failed | 0 | 0, 0 and 5 |
| `restart` | p99, ms | 1,563 to 1,694 | 1,832 to 2,077 |
| | slowest restart, s | 9.3 to 13.4 | 10.7 to 11.0 |
| `idle` | packets per router a second | 10.7 to 11.7 | 10.4 to 11.9 |

No promise was broken in any run. The five failures, with seed 2703, were explicit. No earlier run had any. They were one stream's, behind [a long message that congestion overtook](../bugs/transfers-overtaken-by-congestion.md#in-the-simulated-outage). The simulations took 1.45 times the CPU.
