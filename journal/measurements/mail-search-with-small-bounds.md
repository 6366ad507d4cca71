# The searches of mail, the store and the newsroom, after acks began to seek

All of it is simulated, on a machine with four to six times as much load as cores. Only batches that ran to their end are counted. **The aim was 30,000 seeds on one commit, and the last had a tenth of that.**

| search | code | stories | failed |
| --- | --- | --- | --- |
| mail: 1,000 `small`, 750 `full` and 1,000 usual, from 9000000 | d85ab1c3 | 2,750 | 4: three by [forgotten labels](../bugs/stream-changes-its-label.md), one by [a starved reader](../bugs/erasing-picks-starves-a-reader.md). All are mended |
| mail: usual, from 9100500 | with those cures, and arbiters | 400 | 0. An unfinished `full` batch found [hosts that each lack room](../bugs/no-host-has-room-for-all.md), which is open |
| mail: 1,350 `small`, 1,200 `full` and 600 usual, from 9200000 | b205cc68 | 3,150 | 1, by [equal ballots](../bugs/two-runs-draw-one-ballot.md), since mended |
| mail: begun by b664abbb, from 9400000. A third are killed in the upgrade | b205cc68 | 400 | 0 |
| the store, `cramped`, from 9300001 | b205cc68 | 300 | 0, with 67,300 checks of a pair that had an arbiter |
| the newsroom, `--absences`, from 8601 | 3292d2fc | 200 | 1, [since mended](../bugs/renewal-loses-to-an-expired-roster.md) |
| the model in `verify/models/mail` | before it joined labels | 25,500 | 0. It had 3,000 with them |

None of these had a series. [The search has since](mail-search-with-series.md).
