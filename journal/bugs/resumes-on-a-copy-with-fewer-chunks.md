# A host resumed on a copy of its disk that lacked files

    Status: fixed
    Test: WriterTest.norDoesOneWithTheSameRowsAndFewerChunks, norTheSameDatabaseWithoutItsChunks
    Found by: a model reading 75ea9951

**How it showed.** Only in those tests. A copy from between a record's row and its chunks had the same sums as the disk, and so had the true database without its folder of chunks.
So a newsroom's host could [resume its run](restart-beside-a-dead-host.md) on either. If the other holder of a file was then lost, no break was told of.

**Cause.** `Fingerprint` summed the rows, and not their counts of chunks. The checkpoint was compared before the files had been looked at.

**Cure.** The sums have the counts, and a start that finds a file shorter than its count does not pass for the same disk. One that finds a chunk more does, since a kill leaves that.

**What it costs.** A start looks up each count once more.
