# One unacknowledged message keeps the records of all later mail

    Findings: new
    Status: open
    Test: RoomStoriesTest.theRecordsOfAcknowledgedMailGoBehindOneUnreadMessageToo (expected to fail)
    Found by: a model reading b664abbb

**How it shows.** While a message that came by address stays unacknowledged, no later tombstone, ack, key or label is erased. Keys and labels then outlive their eight days, and after enough mail the token is full, until that message is acknowledged.

**Cause.** A floor is one position, and passes no stored letter.

**A cure, not built.** The router could store such a letter again in the present epoch, under its old name.
