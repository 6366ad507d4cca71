# The store's and the newsroom's searches, from seed 6300000

| search | seeds | code | failed |
| --- | --- | --- | --- |
| store | 10,000 | "Keep files until a removal is counted, and take a roster on a full disk" | none |
| newsroom | the first 1,500 | ca6302b1 | none |
| newsroom | the next 2,400, and a few more | the same as the store's | 4 |

All four broke `RECOVERY`. They were first taken for gaps in the judge, and only one was.

- **6302297 and 6303436** were [a desk's fault](../bugs/reply-is-numbered-on-one-hosts-word.md), and **6303407** was [another](../bugs/deleted-thread-restarts-reply-numbers.md).
- **6303901.** A spare folder publishes, and the main one then changes the retention. `publish` fails, and says that its renewal does not hold, as it must. The judge allowed no failure without a fault.
  It now allows that sentence if a host goes by a renewal which the spare signed, which the main folder lacked, and whose retention differs. It still allows none in the final checks.

The judge also excuses a deleted tip that comes back, once its tombstone has expired and a disk is lost. So the search cannot find [that kind of fault](../bugs/two-restarts-revive-a-deleted-tip.md).

## From seed 6400000

| search | seeds | code | failed |
| --- | --- | --- | --- |
| store | 1,500 | shortly before 067b5c1e | none |
| newsroom | the first 1,500 | 067b5c1e | [6400209](../bugs/hidden-hiring-passes-for-a-removal.md), fixed |
| newsroom | the next 2,000 | e9cd27a4 | [6401717](../bugs/fast-clock-moves-a-break.md), open |

All ran before [one change to hosts was taken back](../bugs/later-twin-never-serves.md).

After it, at 2dfcc1c6, `scripts/store-search 7400000 10000` found nothing.
