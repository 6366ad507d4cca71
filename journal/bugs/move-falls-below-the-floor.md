# Another router's compaction could erase old mail as it moved

    Findings: new
    Status: fixed
    Test: HostedMailTest.evenIfThatMachineRaisesTheFloorMeanwhile, MailboxStoriesTest.aFloorThatIsHeldUpForAWholeMoveErasesNoneOfIt
    Found by: a model reading the code, at ca6302b1

**Cause.** A move read the floor once, and hosts also sign for a record that is below it. Mail of over two days was then gone, and its file deleted.

**Fix.** It reads the floor again after each page, before it lists the page as moved. If that has passed the page, the move fails, and the next goes above it. That costs a round trip for each page.

**A floor that was held up for the whole move** still erased it, as when the other router is paused after its listing. That was first known from reading, and then reproduced. It was wrongly thought that only hosts could refuse it.

**Second fix.** A router announces its floor, by raising that of the signed lists, and then lists the parcels again. It gives up if one is below. A move writes and then reads the announced floor, so one of the two sees the other. The move's next try goes above that floor, and erases what it had left below.
There is no new record. Compacting takes two more round trips, and each page of a move one.

| option that lost | why |
| --- | --- |
| Hosts refuse a floor over records that its writer had not listed | They also copy floors from each other |
| A move puts all old mail where no floor can be yet | That place depends on the time, so an ordinary second try could store a page twice |
