# A revoked token's drop could not be acknowledged to its end

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aRevokedTokensLettersPayForTheirKeys
    Found by: a model testing stored mail, at bac96f4a

Of 60,000 short keyed messages, acks failed after 41,000.

**Cause.** A revoked tenant may write what its erased mail pays for, and letters were not counted as mail.

**Fix.** `MailPolicy.burdenOf` counts them.
