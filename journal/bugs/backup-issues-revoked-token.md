# A backup of the operator's folder says that a revoked token is not

    Findings: new
    Status: open
    Test: GroupFolderTest.aBackupLearnsOfARevocationFromTheHosts
    Found by: a model testing operators' tools, at 63ac9f78

**How it shows.** With a copy from before `revoke ada`, `status` gives `"revoked": false` though all hosts answer, and `token ada` issues a token that stores no mail.

**Cause.** Both look only at the folder's own mark.

**No cure has been tried.** `status` should ask the hosts about each name, and write the mark.
