# A reader at a router that sleeps was not shown what another router stored

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.andEachCallOfOneThatSleeps
    Found by: a model testing stored mail, at f14d457b

**Cause.** A call polled only the drop, once the reader's first minute was over. [A router that does not publish](unpublished-reader-never-sees-mail.md) had the same fault.

**Fix.** Each call with a reader also lists the newest parcels' names, and writes a closing. That costs two short round trips, beside the drop's.
