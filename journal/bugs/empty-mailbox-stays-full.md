# The records of acknowledged mail keep an empty mailbox full for good

    Findings: new
    Status: fixed
    Test: RoomStoriesTest.theRecordsOfAcknowledgedMailGoWithoutAnyMoreMail, andWhenTheMailboxIsDeleted
    Found by: a model testing b664abbb

**How it showed.** After 52,000 acknowledged messages under a token of 1 MiB, their tombstones passed the limit for new mail. Forty days later senders still got `peer_full`.

**Cause.** Only a sweep raised floors, and only acks and letters caused sweeps. So upkeep waited for the traffic that it blocked.

**Cure.** A timer asks for a sweep two minutes after the start, and then hourly. So does a refusal for lack of room, and deleting a mailbox raises its floors too. A device that sleeps has the timer daily.

**What it costs.** An idle mailbox makes about six round trips to its hosts each hour. The tombstones still count for two days, and `status` now says so. One unacknowledged message by address still holds all floors.
