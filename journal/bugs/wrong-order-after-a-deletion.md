# After a deletion, a desk showed tips in a wrong order with no mark

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** Found by the second reader of [the mark for an unknown order](guessed-order-shown-as-known.md), on real processes, 3 times of 3. A desk deleted a thread while its source's page stayed open.
That page's next tip, "publish", had number 1 and reached only host 1. A later visit reached only host 2, and gave "stop" number 0. The desk showed "stop" and then "publish", with no mark and no gap, against T7.

**Cause.** The mark needed a number that was used twice. A desk could not tell this case from a visit that saw the tip before its own, since `seen` did not name an earlier visit's tips without files.

**Fix.** A tip's `seen` also names the tips with the highest number that the hosts showed, and has an entry of zeros to say so. If such a tip names none of that day's with the next lower number, all of the day's tips get the mark.
Tips from earlier programs lack the zeros, so their threads get no new marks. [The true order is still not known](unseen-tip-shown-last.md).

**Tests.** `orTheDoubtIsShownThoughTheirNumbersDiffer`, which had been expected to fail, and `soItIsIfThePageHadOnlyReadTheDeletedTip`. `UnknownOrderTest` draws 20,000 threads with open pages and deletions, and checks that every tip without the mark is in its true place.
`theOrderOfVisitsThatSawEachOtherIsNotDoubted` checks that plain use gets no mark.

**Cost.** No request and no byte, since the list has a fixed size. It holds one or two fewer tips with files. A desk learns which tip a visit saw last, which the number nearly told it.
A right order also gets the mark while a tip between two others of that day is missing, if a visit knew the last tip only from a reply, and if a tip with files follows one whose sending was not seen to end.

**What failed.** The first cure excused a tip that repeats the one below it, since a repeat must not name its original. But two branches can hold equal tips, and what followed either was then out of place with no mark.

**Rerun.** The same story, on real processes. Both tips had the mark.
