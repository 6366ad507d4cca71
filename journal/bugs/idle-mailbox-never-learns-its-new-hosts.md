# An idle mailbox loses its hosts if all three are replaced within an hour

    Findings: new
    Status: open
    Test: RoomStoriesTest.anIdleMailboxFindsItsHostsAfterThreeReplacementsInAFewMinutes (expected to fail)
    Found by: a model testing b664abbb

**How it shows.** A mailbox has no reader and no new mail while its three hosts are replaced in four minutes, and each old one is switched off when it says so. It then refuses mail and cannot be opened, until it gets a new token. No mail is lost.

**Cause.** Only a call teaches it the new hosts. It made none at all, and now makes one each hour.

**What is left.** The last replaced host of a group should ask to stay up for two hours, or longer for routers that are off. The guide says so, and the host does not.
