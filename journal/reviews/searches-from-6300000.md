# The store's and the newsroom's searches, from seed 6300000

| search | seeds | code | failed |
| --- | --- | --- | --- |
| store | 10,000 | "Keep files until a removal is counted, and take a roster on a full disk" | none |
| newsroom | the first 1,500 | ca6302b1 | none |
| newsroom | the next 2,400, and a few more | the same as the store's | 4 |

All four break `RECOVERY`. In the three that were shrunk, what the program said is true, and the judge has no case for it. The judge was not changed.

- **6302297 and 6303436.** A journalist replies while only one host answers, and so cannot see a colleague's confirmed reply. The source is told that the order of the two is unknown. `Judge.withoutUnknownOrder` allows that only for replies that overlap or were destroyed. 6303407 has the same sentence, and was not shrunk.
- **6303901.** A spare folder publishes, and the main one then changes the retention while the hosts are closed. `publish --accept-loss` opens them, and says that its renewal does not hold. The next renewal does.

The judge also excuses a deleted tip that comes back, once its tombstone has expired and a disk is lost. So the search cannot find [that kind of fault](../bugs/two-restarts-revive-a-deleted-tip.md).
