# A host that had missed a removal erased a waiting tip's files

    Findings: new
    Status: fixed
    Test: OverdueStoriesTest.aHostThatMissedARemovalKeepsTheFileOfAWaitingTip
    Found by: a model testing operators' tools, at ca6302b1

**How it showed.** Ada fetched a tip, and was removed while one of two hosts was off. It came back after the tip's date, kept the letter, and erased the file. The other followed at its next restart, and nobody was warned.

**Cause.** Files are kept by a table of the days that have unfetched letters. It had been counted at the start, when Ada's mark still held, and the host swept before counting again.

**Fix.** The table holds only while every journalist whose marks it went by is present. Otherwise all files are kept until the next count.

**What it costs.** After a removal, expired files stay for a few seconds more.
