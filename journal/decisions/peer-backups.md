# A wiped router whose bootstrap list is dead

2027-01-05

The sealed list that is chosen here was later replaced by [signed peer lists](signed-peer-lists.md).

## The problem

Such a router knows no live key. The fault search counted those restarts apart, by looking for keys on the router's disk, and said that no design could pass them. A review showed that
151 of 161 such seeds could be passed. With a rule that reads only the plan ([`Connectivity`](../../docs/lab.md#the-fault-search)), **153 of 4,000 seeds failed** and 3 were counted apart
(`sim --explore --seed 6000000 --seeds 4000`, simulated, just before the backups of `e7ca3fc`).

## The options

The router must authenticate somebody, and its destinations' keys are the only secret that it still has.

| design | why not, or what it costs |
| --- | --- |
| Trust whoever dials the old address | Anyone who knows the address can capture the router, and with it the destination's location. Not built |
| Write live peers into the bootstrap file | It passes only because the scenario spares that file. Not built |
| Each holder keeps a voucher for itself alone | A hostile holder need only outwait the honest ones to be the router's sole source. Not built |
| A sealed list with every peer | Any relay could then tie a stolen key to an IP address. Not built |
| **A sealed list with the guards**, who can already confirm an address by timing | Built. [The threat model](../../docs/threats/floodfills.md#peer-backups) has the price |

The router asks, and the holder does not push. A holder learns of a silent death only after 28 s, by when a NAT has forgotten; but its keepalives come every 3 s, and
the router can answer those. Four guards all die with half of a small network a few times in a hundred, by arithmetic, so such networks use ten more holders.

## What went wrong

| seed | mechanism | cure |
| --- | --- | --- |
| 6000068, and six more in 2,568 | Holders were drawn in the first seconds, when only floodfills were known: the very routers on the bootstrap list | Those do not count (`f2a4e50`) |
| 911591, with seed 20018049 | The other holders were released when the last guard died | They stay |
| 5007067 | One slice of the table came before the floodfills died, so the router took itself for joined | It is stranded until it has caught up |
| | A reviewer: sources left backups too, and one link could fill a holder from 1,024 ports | `1610e01` |

On real processes (`bench` of `small`, with all floodfills killed and one router wiped for 12 s) the destination was reached after 8.5 s. That is one run.

## What is left

[Three kinds of wiped router](../../docs/protocol/peer-backup.md#what-it-does-not-cure) still fail, and the search counts them as failures: [see the figures](restart-budget.md#the-result).
Most are behind NAT and were down for 35 s. Nobody can send to such a router, and if nothing runs at any address on its list, it can send to nobody. I believe that no design passes
that, and [another engineer agrees](restart-budget.md#the-last-search-traced), but found a safe design for when something does run at such an address. The rule excuses neither.
