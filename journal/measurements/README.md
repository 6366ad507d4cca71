# Measurements

Written by `scripts/journal-index`.

- [Against `first-working`: a tie](against-first-working.md)
- [Against i2pd and Tor](against-i2pd-and-tor.md)
- [`50aeddb2` against two earlier releases, Tor and i2pd](against-releases-and-peers.md)
- [`10621445` against the last release, the first that worked, Tor and i2pd](against-the-release-and-peers.md)
- [One busy machine](busy-machine.md)
- [What real lines and the calm search found](calm-search.md)
- [What the libraries, the name search and the pages cost](clients-and-the-cleaner.md)
- [What the fixes after `b664abbb` cost](cost-after-b664abbb.md)
- [What the fixes after `bac96f4a` cost](cost-after-bac96f4a.md)
- [What the fixes after `557cbaf4` cost](cost-of-the-fixes.md)
- [The fault search on the merged router](fault-search-after-the-merge.md)
- [The first working commit](first-working.md)
- [40,000 real routers again](forty-thousand-again.md)
- [40,000 real routers](forty-thousand-real.md)
- [Floodfill hotspots](hotspots.md)
- [Real processes against the simulator: first figures](lab-bench-against-sim.md)
- [5,000 real routers with the full run's table](large-table-rehearsal.md)
- [Mail a day after it became facts](mail-after-facts.md)
- [An hour of mail beside a liar and other faults](mail-beside-a-liar-for-an-hour.md)
- [The mailbox's search, before and after facts](mail-search-on-facts.md)
- [The search of mail, with senders that withdraw failed messages](mail-search-with-series.md)
- [The searches of mail, the store and the newsroom, after acks began to seek](mail-search-with-small-bounds.md)
- [Mail once its search judged the order across resends](mail-with-order-judged.md)
- [A million devices, and 40,000 routers in the simulator](million.md)
- [The newsroom's last search, and its last measurements](newsroom-last-search.md)
- [Old against new on real processes](old-against-new.md)
- [On real machines](real-machines.md)
- [Real processes after `15ca741`](real-processes-after-15ca741.md)
- [`unsteady` and `everyday` on real processes](real-processes-unsteady.md)
- [Rehearsing with the hot addresses' full load](rehearsal-with-hot-addresses.md)
- [Scale](scale.md)
- [Every scenario after the work on changing lines, crowds and hosting ranges](scenarios-after-15ca741.md)
- [Every scenario, after the redesign of traffic control](scenarios-after-the-redesign.md)
- [The fault search, with a judge of `not_found`](search-with-absence.md)
- [What the fault search has found](sim-fault-search.md)
- [A small network on real processes](small-network-on-real-processes.md)
- [The stops on crowded machines, and storms among 1,000 and 1,300 routers](the-stops-on-crowded-machines.md)
- [The store against its targets](the-store-against-its-targets.md)
- [The target and the limits, simulated](the-target.md)
- [Copies, repair, renewals and liveness: what each costs and buys](trade-offs.md)
- [Where the time goes at full size](where-the-time-goes.md)
