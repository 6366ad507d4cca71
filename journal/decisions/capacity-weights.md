# Capacity counts for more only where a liar gains no end

**Problem.** Claims counted up to the lower quartile, so a server was drawn like a home line, though servers are 91% of the supply. [Raising that cap](path-bias.md) helps anyone who lies.

**What it is worth.** Simulated, one run each: `sim scenarios/tenfold.json --duration 70 --set warmup_s=70 --set 'events=[]' --crypto stand-in`.
The first column has 120 routers at the target's peak. The second has 90 at three times that, with no hot address. No message failed in any run.

| p99, ms | the peak | three times the peak | builds in the latter |
| --- | --- | --- | --- |
| as it was | 1,203 | 2,088 | 543 |
| four times the cap, for every hop | 1,182 | 1,158 | 45 |
| twelve times, for middle hops | | 1,267 | 371 |
| eight times, for the middle hops of large tunnels | | 2,600 | 706 |
| the same weights, but a full relay sheds load if a third of the relays are far wider | | 1,376 | 12,782 |
| **as built**, on somewhat later code | | 1,247 | 94 |

So flat weights cost nothing at the peak, and middle hops are nine tenths of the gain beyond it. I had guessed that they would give little, since far ends stay as loaded, and that large tunnels would be enough. Both guesses were wrong.
Shedding proves capacity by carrying, but draws 23 times as many paths, and each is a chance for an attacker.

**What it gives an attacker** who has 20% of the relays and claims the widest line. From `PathAttackTest`, with 1,500 or 1,800 routers. One who waits has 20% of each hop, and both ends of 4%.

| | middle | far end | both ends | if it also fails other paths |
| --- | --- | --- | --- | --- |
| as it was | 20% | 20% | 4.0% | 7.2% |
| every hop: twice the cap | 26% | 26% | 6.9% | 15.4% |
| four times | 31% | 31% | 9.5% | 24.9% |
| twelve times | 36% | 36% | 13.1% | 36.1% |
| middle hops: twelve times | 36% | 20% | 4.0% | 9.6% |
| the same, but not through a guard that has failed (600 routers) | 37% | 20% | 3.8% | 7.4% and 8.3% |
| **as built, a listed router** | 36% | 20% | 4.0% | 6.8% and 7.1% |
| **as built, any other** | 20% | 20% | 4.0% | 7.4% |
| busy tunnels, listed | 36% | 26% | 5.3% | 11.6% |
| busy tunnels, any other, as before | 27% | 26% | 5.3% | 10.9% |

**One who really has the lines gets exactly the same,** so a proof of capacity would not stop him. It would hardly stop a liar either. These were weighed and not built:

- Floodfills could time a packet train. Any rented server has a gigabit port for a tenth of a second.
- An owner could believe what it has itself sent through a relay. Among 22,000 relays, at 28 tunnels an hour, it seldom meets one twice, and its favourites would mark it.

**Decision.** A claim is taken on trust until the relay slows or fails one of our tunnels, and only for middle hops, which see neither end. It counts up to what a third of the relays claim, and at most 16 times the usual cap.
While any guard keeps failing, weights are flat again, which removes the gain from failing paths.
A middle hop learns a guard, and 1.8 times as many would find a hidden address that much sooner. So only listed routers, whose address is public, draw this way.

**What is left.** Every router of `tenfold` is listed. Where most traffic is from unlisted routers, as with the defaults, the gain is much smaller, and was not measured. A 10 Gbit/s relay still weighs no more than a third of all relays do,
so no relay is drawn often enough to fill a core, and relays were not sharded.
