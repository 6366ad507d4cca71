# An overwritten value stays in SQLite's journal, and a check drops SQLite's locks

    Findings: new
    Status: fixed
    Test: DatabaseTest.aValueThatIsOverwrittenStaysInNoFile, DatabaseTest.checkingAFileInATransactionKeepsItsLocks
    Found by: a model reviewing 4498513b

The journal was erased only after a statement that began with `DELETE`. A desk's earlier draft, or a forgotten contact's name in the chat, stayed in it after a `REPLACE` or an `UPDATE`. Now everything but a plain `INSERT` erases it. A host's counts of chunks opt out, to save a sync for each chunk.

`isSound` read the file's header through a second descriptor, and closing that released the locks of the transaction in which an index is mended. An open transaction already shows that the header allows writing, so it is not read then.
