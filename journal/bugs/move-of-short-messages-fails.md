# A file of very short messages cannot move to hosts

    Findings: new
    Status: fixed
    Test: HostedMailTest.messagesThatAreShorterThanTheirFingerprintsCanMove
    Found by: a model testing b664abbb

**How it showed.** With 100,000 messages of one byte, each `open` with `hosts` got `storage`. The mail stayed in its file.

**Cause.** A page's fingerprints were one record, since they were thought to be shorter than its mail. One has 16 bytes, and such a message 14.

**Cure.** A record has at most 4,096. The upload that such a failure has left is erased by the next try, as any unfinished one is. It costs nothing.
