# Another router's compaction could erase old mail as it moved

    Findings: new
    Status: fixed
    Test: HostedMailTest.evenIfThatMachineRaisesTheFloorMeanwhile
    Found by: a model reading the code, at ca6302b1

**Cause.** A move read the floor once, and hosts also sign for a record that is below it. Mail of over two days was then gone, and its file deleted.

**Fix.** It reads the floor again after each page, before it lists the page as moved. If that has passed the page, the move fails, and the next goes above it. That costs a round trip for each page.

**What is left,** by reading: a floor that was chosen before the first page was written, and arrives after that second reading. Only hosts could refuse it.
