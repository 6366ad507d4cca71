# A revoked token's drop could not be emptied

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aRevokedTokensLettersPayForTheirKeys
    Found by: a model testing the operator's tools, at bac96f4a

Of 3,000 keyed letters, each sent by itself, acks failed after 1,405.

**Cause.** A revoked tenant may write what its erased mail pays for, and letters were not counted as mail.

**Fix.** `MailPolicy.burdenOf` counts them.
