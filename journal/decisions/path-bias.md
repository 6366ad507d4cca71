# Guards that fail paths, and relays that lie

*Begun on 2027-01-04, at `512fa34`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** A replacement goes to the least loaded guard, which is the one whose build has just failed. So a hostile guard could fail paths
until the far end was its friend. Resting a guard after three silent tunnels does not help, since it can give an excuse instead. My first
model let it be silent, and made the problem look solved.

**Options.** Dropping such a guard, as Tor can, would let hostile middle hops walk us down the sample. So it keeps its place, and is only passed
over while it has failed more than the others. Share of tunnels with both ends hostile, for an attacker with 20% of the relays (4% if it only
waits), from `PathAttackTest`, which sends no packets:

| | both ends |
| --- | --- |
| no rule (600 routers) | 21.2% |
| 2.5 failures above the median, halving in 20 minutes (5,000 routers, as are those below) | 8.6% |
| the same, and a success makes up for a third of a failure instead of half | 9.0% |
| the same, and no more than 8 above the best | 7.8% |
| 1.5 above the median | 7.1% |
| **2.5 above the median, halving in an hour** | 6.8% |

The last costs honest guards least: a lost tunnel and a failed build are enough to cross 1.5, and the rule about the best can put every tunnel on one guard.

Resting after eight silent tunnels instead of three kept the attacker from becoming a guard of 70% of routers instead of 59%. It stayed at three,
because [a restart among relays that drop](tunnel-silent-guards.md) needs it.

**Capacity.** Claims were capped at twice the median. On the scenarios' lines 39% of relays are servers, so 20% of liars moved the median to a
server's, and took 40% of each position. At twice the lower quartile they take 26%.

**Both together** still gained four times, since a guard that fails paths needs a friend at the far end, and lying finds it one sooner. For an
attacker with 20% who does both:

| claims count up to | both ends |
| --- | --- |
| twice the lower quartile | 16.2% |
| the lower quartile for guards, and twice that for other hops (2,000 routers) | 11.8% |
| **the lower quartile** | 6.8% |

So on the scenarios' lines a server now gets no more ordinary tunnels than a home line. That [does not show in the waits](link-postage.md), even at
four times the traffic, but it leaves servers idler. Busy and hot tunnels keep the old cap, and what lying gains there was not measured.
