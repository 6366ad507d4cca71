# A refused renewal had signed the release of unfetched tips

    Findings: new
    Status: fixed
    Test: RenewCommandTest
    Found by: a model testing the operators' tools, at ca6302b1

**How it showed.** `newsroom renew --release-overdue --days 9999` said "Nothing was changed". After a plain `renew` and `publish`, nearly full hosts erased an unfetched tip's file. No command mentioned a release.

**Cause.** [The release](flood-ends-a-tips-grace.md) was saved before the renewal was checked. No release of the program had that option.

**Fix.** Both are signed in one save. The roster's description gives the last release's day, and hosts sweep when that changes, where they took up to an hour.
By reading, a release that a wrong clock had dated ahead stayed in the folder, and was published once its day had come. The next change under a right date now drops it.
