# A budget of builds for the whole router

*Begun on 2027-01-04, at `3ed5357`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** The audit saw a cut-off router try 150 builds a second (real). Each lane had a budget, and the router had none.

**The choice.** A fixed rate would slow a restart in a half-dead network, so success pays for failure: two tries a second, twelve more
for each tunnel built, and at most 240 saved. With so few tries, the first guard to answer after a cut would displace the others for
minutes, so all are then probed at once.

| simulated | before | after |
| --- | --- | --- |
| `CutOffTest`: builds in a minute, with 20 destinations | 2,398 | under 150 |
| `sim scenarios/chaos.json --routers 400 --seed 1`: builds tried | 74,100 | 63,400 |
| packets a router a second, at the peak | 331 | 328 |
| wait, p99 | 4,189 ms | 4,473 ms |
| failed, of 187,062 | 0 | 5 |
| longest restart | 8.9 s | 8.9 s |

The second column has [the changes for overload](overload.md) too. **It does not lower the peak in a partition.** There the saved 240
cover the first rush, and the packets stay near 270 a second when builds have fallen to 160 a second in the whole network. About a
quarter of them are probes on links to the far side, fourteen for each dial that fails.
