# A hop is known by its subnet, not only by its identity

*Begun on 2027-01-04, at `cdda875`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** The fault search broke promise 2 with 10 of its first 400 seeds (`sim --explore --seeds 400`): a destination
sent a lease or a blinded key to its own first hop. In the one that I read, seed 31, routers had come back from empty disks
with new identities at their old addresses. The rule "no gateway or floodfill that is also a hop" compared identities, so
one machine could be the guard under one and the floodfill under the other. An attacker can arrange that without a restart.

**The choice.** Comparing addresses would have mended the seeds, but an operator has many ports. Paths already treat a subnet
as one operator, so `Tunnel.hasHop` and `hasGuard` now do too.

**The result.** At a later commit, promise 2 was the first broken by none of the same 400 seeds. Seeds drift, though: with the
mend taken out again, only one of six that once showed the bug still did. So `SimulationTest` also stages it directly.
