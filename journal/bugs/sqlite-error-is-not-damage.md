# A sound database could be reported as damaged

    Findings: new
    Status: fixed
    Test: DatabaseTest
    Found by: a model reading the code, at bac96f4a

SQLite gives its plain error for `BEGIN` inside a transaction and for `COMMIT` outside one, and `Database` takes that error for damage. Two ways led there, and tests showed both.

- An `Error`, such as a lack of memory, left the transaction open.
- After a full disk SQLite rolls back by itself. A caller that went on had its later statements committed one by one.

**Fix.** A transaction is rolled back however it ends, and fails as a whole once any statement has. Nesting is refused as a programming error. It costs nothing.
