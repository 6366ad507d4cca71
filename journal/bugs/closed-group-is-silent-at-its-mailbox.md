# A mailbox whose group is closed says nothing while its reader only waits

    Findings: new
    Status: fixed
    Test: RoomStoriesTest.aReaderWhoOnlyWaitsIsToldThatTheGroupIsClosed, andSaysWithoutAReaderThatItsGroupIsClosed
    Found by: a model testing 4498513b

**How it showed.** With two hosts down and `listen` attached, the router's `status` had no warning.

**Cause.** Only a failed request makes a mailbox ask whether its hosts are there. A reader who waits makes only audits, whose failures were swallowed.

**Cure.** An audit that finds too few hosts now counts as such a failure. And a mailbox greets its hosts every minute, with or without a reader.

**What it costs.** It can take 85 s.
