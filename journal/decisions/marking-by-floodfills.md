# What a floodfill may tell one router

*Begun on 2027-01-04, at `512fa34`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** Found by reading, not by a run. A router drew hops from the lists of the last 14 floodfills that it had asked, from its own IP
address, and took new floodfill cards on one peer's word. So one floodfill could

1. give each asker its own identity for a relay, and look for it in a known address's lease set; or merely note who asked, since a gateway
   comes from a list that about 230 routers hold, and a few leases leave one;
2. give each asker its own card for a home of that address, and see which one the renewals name;
3. crowd an address's homes with cards of routers that do not exist, which gossip would then spread.

The first two go round the guards altogether. With the defences taken out, `LyingFloodfillTest` shows all three.

**Options.** A full list of relays at every router would leave nothing to learn from who asked, but is 3 MB, is slow to lose its dead, and can
still be marked. Pinging every new card stops 3 only, and brings 40,000 handshakes to each new floodfill. Waiting for the next two syncs to
agree is free, but keeps dead floodfills a minute longer. None of these was built.

**Choice.** Each destination fetches short lists through its own tunnels (`Scout`). A router that hears news puts the same question to two more
floodfills at once, and floodfills ping (`Hearsay`). Simulated, 1,000 routers, on a shared machine; the second of each pair also has the rule of
[guards that fail paths](path-bias.md):

| | p99, ms | first contacts | worst minute | packets a second |
| --- | --- | --- | --- | --- |
| `everyday`, 600 s, before | 1,387 | 1,617 | 1,428 | 74.9 |
| after | 1,377 | 1,596 | 1,404 | 75.6 |
| `storm`, before | 1,390 | 1,620 | 2,572 | 84.6 |
| after | 1,393 | 1,638 | 2,351 | 85.8 |

It has a price when half the network dies (`restart`, 500 routers): lists of one's own share less news of the dead, so 10,117 builds met a dead
hop instead of 8,541. Fetching sooner after such a build hardly helped (9,988).

**Two mistakes of mine.** At first, whatever three floodfills lacked was dropped at once. Three liars then emptied a router's table of everyone
else, for good; limiting it to four cards a hearing only made that take longer, which the test of false identities found by accident. Now an
eighth of the table may go in ten minutes, and the rest must fail a ping. And when five witnesses were silent, the informant was believed. But
silent witnesses are just what a table full of invented cards has, so a hostile introducer's inventions kept coming back.

**Not solved.** A destination's first tunnels, and the first table, still rest on single floodfills. Scouting before the first publication would
add about two seconds to every start, and a start already gives away as much by its timing.
