# New checks held back or questioned four harmless kinds of file

    Findings: ordinary-files-now-refused
    Status: fixed
    Test: UnseenWordsTest
    Found by: a model testing the fixes to cleaning, at d4811f9b

**How it showed.** A cell that ends in a line break was asked about. Pages with Word's arrow bullet, a euro sign in Big5, or a subscript that is aligned at the bottom were held back.

**Fix.** Each passes again. No test has the bullet.

**Not changed.** A FLAC file that was trimmed without being encoded again keeps its old length in its header. It cannot be told from [one that was cut short](half-a-recording-passes.md), and must be exported again.
