# Knowing the floodfills, the relays and the time

*Begun on 2027-01-04, at `df40aac`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** A lookup must be one round trip, so every router needs nearly every floodfill's card: 2,400 of 160 bytes. At 15%
turnover an hour, a table that only lets cards expire after an hour is 13% dead, and then both of a lookup's first two tries are
dead for about 1 first contact in 60. That alone would set the p99. These options were weighed on paper; only the last was built.

| option | why not |
| --- | --- |
| cards expire, and are reissued every half hour | the dead linger for the whole lifetime; halving it doubles the traffic |
| ask for the cards issued since a time | tells of births only |
| signed notices of death | who signs? Any floodfill could bury any other |
| Kademlia's referrals | mend the table in the middle of a lookup, at 8 links a step |
| **compare 256 digests with a random floodfill** | births and deaths show alike, in a 0.5 KB question |

Floodfills ping their next two neighbours, so a death is known to one within seconds and then spreads. A router never takes one
floodfill's word for a death. The first version pinged each suspect itself; the attacks in the
[threat model](../../docs/threat-model.md) showed that *additions* needed witnesses too.

**A floodfill's place is a function of its subnet**, not of its key. Hashing the key with a daily value only makes an attacker
grind a day ahead, and a shared random value needs authorities. The price is that a /16 holds one floodfill.

**Relays are a sample.** All 22,000 cards would be 3.5 MB to fetch at every start. The first idea was for a relay to register with
whichever floodfill it happened to ask. But one that asked all of them would then be in every list, some 500 times likelier to be drawn.
So a relay registers with the three floodfills nearest its own place, and readers check that.

**Versions without a disk.** A version is a time, and a clock may be 3 s fast before a restart and 3 s slow after it. Waiting 6 s
before the first publication would be safe, and would double the time to start. Instead the first version is dated 7 s ahead, is
published at once, and is only *reported* once the clock has passed it.

## What went wrong

- **The lower id won a contested place**, so that all tables would agree. 167 keys and eight machines then took all of an address's homes in a minute.
  Now a live incumbent stays. Tables that met two rivals in different orders agree again by a majority of three, which also stops a
  rival from spreading through the tables that newcomers copy.
- **Floodfills could take 74 s to get their first tunnel** (4,000 simulated routers, `58f2ac2`; the median was 8 s). To save traffic a
  floodfill was sent relays in one answer of four, and 0.75^18 is not small among 240 of them. The asker now says when it wants them.
- **"Not found" from any four floodfills was believed.** In a storm the asks to the true homes were lost in a dead tunnel, and the next
  four out truthfully had nothing. That was 51 of 51 failures in `storm` at 1,000 routers, and 440 in `restart`. Now most of the nearest
  must say so, and a record that lapsed under a minute ago is reported as such, so that a stream keeps trying. Both went to 0 (`16f938c`).
- **A front's "not found" was counted as its home's.** With 10% of floodfills denying, 494 messages failed in `hostile`; then 0 to 3.
- **Floodfills were kept out of tunnels**, to spare their lines and avoid clashes with lookups. Where they are the only servers that
  left every tunnel on thin lines, and the fault search failed 40 of 600 seeds; with them as middle hops and far ends, and thin lines
  weighted less, 14 of 600 (`5bdf292`; the second search was cut short in two of its four parts). They are still not guards.
