# The checker hid most pairs of address and record, and most false denials

    Status: fixed
    Test: CheckerTest, PairSearchTest
    Found by: a model testing b664abbb

In 400 seeds of the search, the checker reported 6 pairs of an unlisted router's IP address and its record, and 1 denial of an online address. That model's stricter prototype found 55 and 268 in the same runs.

| what it let pass | now |
| --- | --- |
| A pair that a dial made was looked for once, at the end of a run. One that a store made was looked for only among up to 200 routers. `bench` looked for neither | Each relay is searched after every packet and store that could make a pair, at any size, in `sim` and `bench` |
| A held pair was excused if any router at all had come or gone in the last minute. With churn that is always | Only the owner's own death, or that of all its guards, excuses one |
| Of an address with slots, the search knew every slot's router, but only today's key | It knows the key of each day that the run touches |
| A denial was excused if its reader had been cut off | Only if a floodfill on that side had restarted too |
| A denial was excused if the owner had no acknowledgement in the last 30 s, or had been cut off in that time | Neither is an excuse |
| Excused cases were not counted | Every report has them, and so has the search's summary |

**What it shows.** In 40 seeds of `--explore --unlisted` from 810000, three have a pair and two a false denial. `regressions/1420.json` and `9485.json` deny an address that has just come back, and `chaos` has 131 denials [on the smaller side of its partition](not-found-in-a-partition.md).
One run of `bench`, with 24 routers on four full cores and nearly half of them unlisted, had 64 pairs. The earliest came while the network formed; they were not traced.
`OpenBugsTest` expects such failures. Other tests look past exactly the kinds that the checker did not judge before, so none asks less. Stories are now kept by cause, so that those cannot push out others.

**What it costs.** A table of 16 bytes for each unlisted destination and day, which a machine's processes share, and a list of a floodfill's records every 5 s while it has both an unlisted neighbour and lookups.
