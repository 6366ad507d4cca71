# A network that started as two

*Begun on 2027-01-04, at `c3879d6`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** One run of 30 real routers, started while the shared machine was badly overloaded, lost 112 of 1,037 messages,
and 9 destinations were never reached in its warm-up. Pinning all 30 to one core (`taskset`) brought it back in 2 runs of 4,
with "not found" for 35 and 36 of 80 messages. In the logs, some routers knew four floodfills and the rest two.

**Cause.** Floodfills that are slow to start miss each other's first calls, catch up with whoever does answer, and from then
on ask only those in their tables. The halves of a *partition* find each other because the dead are asked again; these had
never been in each other's tables, so nobody was dead. `ColdStartTest` shows it in virtual time.

**Choice.** A floodfill goes on asking those of its introducers that are not in its table, often at first and rarely later.
Holding back "caught up" until every introducer had answered would let one dead card stall a start. No other option was built.

**After.** Six more pinned runs had no "not found". Five of them had calls refused with `no_capacity` instead (2 to 32 of 80):
they ran on a later commit, which turns new streams away when relays are crowded, and one shared core for 30 routers is that.
