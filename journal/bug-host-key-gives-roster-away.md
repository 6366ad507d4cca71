# A new host's key can put a removal into effect before the mail is copied

    Findings: new
    Status: open
    Test: PublicationTest

If a host is added while the removal of another is signed but not published, a hostile new host can put that removal into effect too early, and mail can be lost. Publish a removal before you add a host.

**How it showed.** As with [the request to catch up](bug-catch-up-gives-roster-away.md), but host 4 is added after host 2 is removed, and gives host 1 the roster from its key. `norCanANewHostWithTheRosterInItsKey` shows it.

**Cause.** A host key holds the signed roster that added the host, and whoever has that can publish it.

**To try.** A host takes the roster in its key to be unpublished anyway, so the key could hold the terms without the signature. That changes the key's format, and what a new host can show before it is given a roster.
