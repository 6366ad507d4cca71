# Floodfills that appoint themselves

*Begun on 2027-01-05, at `02510ad`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** With 8 of 12 routers up and no floodfill among them, nothing could be published or found again: only an operator could make a
floodfill, and only a floodfill could tell others that one had died. All figures here are from virtual time (`FloodfillPromotionTest`).

| option | verdict |
| --- | --- |
| every router serves while fewer than N are known | right below N routers, where nothing need be detected. Alone it fails from 2N up, where half the network can be all of the floodfills, and then promotes every relay at once |
| the N relays with the lowest places serve | needs a list of live relays, which is what dies with the floodfills (on paper) |
| **serve with the probability that fills the gap, and ping the table on suspicion** | chosen |

N is 12: a record has eight replicas, and a larger N would raise the floodfills' share in a network of 200. A router knows a sample of a
few hundred relays, so if every floodfill of a large network died, about 3% of relays would be promoted in each draw. Those that
are needed stay, because one with 64 registrations does not step down.

With every floodfill killed and a destination restarted a second later, its first message was confirmed after 17 s among 24 routers and 7 s
among 60 (one run each).

## What went wrong

- **59 of 60 routers served after a cold start.** All became reachable together, before any was listed, so each thought itself the only
  candidate. The first draw now waits 6 s. The peak is then about 22.
- **Stepping down to 12 made live destinations "not found"** (5 of 65 calm seeds, such as `sim --explore --calm --max-routers 300 --seed 36`). Seven left together,
  and the floodfills that became nearest denied records that had not yet been sent to them. Now up to 23 stay, the rest leave one by one and tell
  publishers so, and a promoted floodfill denies nothing for 45 s.
- **Routers that joined a small network were judged to be behind NAT.** They had dialled everyone for the time before any stranger could
  visit. They now wait 1.5 s for the visit, and a test without strangers goes on instead of resting for 15 minutes.
- **An audit on old links removed live floodfills** when the router's own address had changed, and its lookups then went to the wrong ones
  (calm seed 25). Audits now dial afresh.
- **Auditing only small tables** left 57 dead floodfills in idle routers' tables for over 40 s. An unknown floodfill's call now starts an audit too.

**Limits.** An audit removes about 25 dead floodfills a second, so a network that loses thousands, and all that it has, needs minutes.
A network that grows past a thousand relays needs operators to run floodfills: load keeps a promoted one in office, but promotes nobody.
