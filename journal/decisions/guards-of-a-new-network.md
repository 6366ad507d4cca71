# The guards of a new network

All figures are simulated, with one seed each.

**The problem.** In [`million`](../measurements/million.md), [clients that started with the network filled their guards](../bugs/first-clients-fill-their-guards.md). When they were started later, 2.7% of builds were still refused, against a target of 2%.

Printing every draw and refusal, for the 700 routers of `--routers 5200` that do not sleep, showed one cause for both. About 75 relays can be guards once all are listed.
Of the 902 guards that the 200 listed routers ended with, 627 had been drawn from under 15. A list is no longer [provisional](provisional-paths.md) once it has ten plain relays, so those guards were kept for good.
One home line was a guard of 98 of the 200. The first refusals under traffic were all for memory, at that relay and the next most drawn.

## The options

| option | |
| --- | --- |
| Leave a guard that refuses | [Whoever fills the honest relays then chooses the guard](../bugs/herding-to-new-guards.md) |
| Give clients the second draw that servers have | Floodfills can cause that at any time, by withholding lists. It would not have helped the 2.7% either |
| Draw again whenever the sample has doubled | Every newcomer's sample doubles, and floodfills can make it |
| Draw no guard until the lists stop growing | No further draw. But every testnet and demo would wait for 15 s or more |
| **Draw again when the sample has doubled, but only guards that were drawn while the network was new** | Chosen |

Only the last was built. What makes it safe is that nobody can claim that a network is new. Its age is that of the *oldest* router info in the table and the lists, each of which its own router has signed and dated.
A liar can only make it seem older, which gives the old behaviour. Floodfills reissue theirs about every twelve hours, so even three are all under two minutes old for one part in 50 million of the time, unless they restart together.

Guards are dropped at the next build, and no tunnel is replaced for it. So there is no timer and no wave of builds, and a client whose guards are full moves at its next try.

## The result

| the 700 routers | before, clients starting late | after, clients starting at once |
| --- | --- | --- |
| routers that have the most drawn relay as a guard; the mean is 38 | 121 | 50 |

The first half minute still has 32,000 refusals, since 700 routers ask twelve floodfills for more than those have. [`million`](../measurements/million.md) has the figures under traffic.
