# Mail once its search judged the order across resends

2027-01-10. [The rule](../bugs/what-follows-a-resend-overtakes.md) found a fault at once, and [spent picks](../decisions/erasing-spent-picks.md) then changed mail again.

## The search

Simulated, by the program of `scripts/store-search --mail`. Stopped runs count by their last full hundred.

| code | new seeds | failed |
| --- | --- | --- |
| 1adcd1c5, where files store resends | 8,400, in runs from 3300000 | 0 |
| A draft that erased even single picks | 4,800, from 3500000 | 0 |
| becf4b54, which erases picks | 7,600, from 3600000 | 1: 3700014, which fails before that commit too. The judge and the socket's page now allow it, as case 3 of that entry |
| fcb37ae7, with the same rules in other packages | 5,800, from 4000000 | 0 |
| b4609645, with the same mail and store | 12,400, in runs from 5100000, 5200000 and 5300000 | 1: 5102327, [a stream that changed its label](../bugs/label-changes-within-a-connection.md) |
| 21841209, which cures that. Mail and the store have not changed since | 5,900, in runs from 5400000, 5500000 and 5600000 | 0 |

**So the last code has had 5,900 seeds, and not 30,000.** The rest take about five hours of one core. The last four rows have 31,700, and one real fault among them. No new stories ran across an upgrade, only the kept ones. How often a drawn story erases picks was not counted.

## Real processes

On four cores, with seed 7301.

| | code | result |
| --- | --- | --- |
| `drops`: chat and sleep | 31431912 | kept, with 8,521 messages accepted |
| `drops`: two, five and five-apart | 31431912 | incomplete, since they were given too little time for their faults. The last could not be judged |
| `drops`: two, five, five-apart and expiry | 1a44e509 | kept, with 54,131 accepted, beside other tests. 446 failed explicitly, all in `two` |
| The 28 scripts of earlier reviews for the store, operators and the chat | 1a44e509 | None showed its bug |

No run here lasts the hour after which picks are erased, so only a run's first sweep can have done that. Nobody else has spent an hour on this code.
