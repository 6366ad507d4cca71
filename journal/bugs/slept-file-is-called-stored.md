# A file whose start had expired during a sleep was called stored

    Status: fixed
    Test: ExpiredMailTest.aFileWhoseStartExpiresWhileItIsBeingSentIsSentAgain

**Found by** a model testing b664abbb, on real processes.

**How it showed.** A laptop slept for 33 days in mid-file, with its chat open. The chat sent the rest, and said "stored" with a date in the past. The reader had 253 of 274 parts.

**Cause.** The date of the first parts was checked only when a stream began.

**Cure.** It is checked at each receipt too, and the file is then sent from its start, in a new stream. That costs the parts that were on their way.
