# A backup of the operator's folder said that a revoked token was not

    Findings: new
    Status: fixed
    Test: GroupFolderTest.aBackupLearnsOfARevocationFromTheHosts
    Found by: a model testing operators' tools, at 63ac9f78

**How it showed.** With a copy from before `revoke ada`, `status` gave `"revoked": false` though all hosts answered, and `token ada` issued a token that stores no mail.

**Cause.** Both looked only at the folder's own mark.

**Fix.** `status` asks the hosts about each name, and writes the mark if one shows the signed revocation. That costs a round trip.
`token` needs no network, so a backup refuses the name only after a `status`, which the guide asks for first.
