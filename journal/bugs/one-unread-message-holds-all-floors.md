# One unacknowledged message keeps the records of all later mail

    Findings: new
    Status: open
    Test: RoomStoriesTest.theRecordsOfAcknowledgedMailGoBehindOneUnreadMessageToo (expected to fail)
    Found by: a model reading b664abbb

**How it shows.** While a message that came by address stays unacknowledged, no later tombstone, ack, key or label is erased. Keys and labels then outlive their eight days, and after enough mail the token is full, until that message is acknowledged.

**Cause.** A floor is one position, and passes no stored letter.

**Cures, weighed by reading and not built.**

| cure | what is wrong with it |
| --- | --- |
| Store such a letter again in the present epoch, under its old name | A stream's order, its links and its picks all go by position. Its acks, skips and keys would have to move too |
| Raise only the floor of tombstones, which take most of the room | A successor whose predecessor ended in a resend that was left out knows only by the tombstone that this was acknowledged. It would get a false `gap` |
