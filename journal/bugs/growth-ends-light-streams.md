# A flood's heavy streams outlived honest ones that had grown a little

    Findings: new
    Status: fixed
    Test: PlaceRenewalTest

**How it showed.** Forty streams of a flood each grew by 20 routes. That ended a conversation which had just been sent 20 KB, before its notice could be paid.

**Cause.** Streams were ranked by their unpaid growth times how long they had been idle. But [using a stream is free](flood-ends-paused-streams.md), so the flood's were never idle.

**Cure.** They are ranked by growth alone. A sibling was found by reading: a stream could pay while heavy, shrink, let the room be sold again, and grow back without counting as grown. It now keeps the room until it pays again.

**Cost.** A transfer that has just begun is first to go, however busy it is. That is now so only [if the flood is being answered](answered-flood-ends-transfers.md). Only virtual time was run.
