# A reader at a router that does not publish was not shown what another router stored

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.soDoesAReaderThatStaysAtARouterWhichDoesNotPublish
    Found by: a model testing stored mail, at f14d457b

One router publishes a mailbox, and its reader stays connected at another, with `"publish": false`. After its first minute, that reader was shown no mail that came by address, until it connected again.

**Cause.** Only publishing tells a router of its twin.

**Fix.** Such a mailbox lists the parcels' names every five minutes while it has a reader, as often as it polls its drop. That costs one listing and one closing.
