# Under a revoked token, a keyed backlog could not be acknowledged

    Findings: new
    Status: fixed
    Test: HostedMailTest.aRevokedTokensLongParcelPaysForTheKeysOfItsAcksInAdvance
    Found by: a model testing the fixes to stored mail, at 602fc367

Of 12,000 short keyed messages, ack 905 failed, and so did all later ones.

**Cause.** Mail paid for keys only once its whole parcel was erased. Each ack of a part writes keys, and pins had taken half of the slack.

**Fix.** Mail that is held pays in advance, for the most that its acks and pins can take. So a revoked tenant may write 32 times its mail, where it was four, within the usual limit of its token.
