# An idle mailbox loses its hosts if all three are replaced within a minute

    Findings: new
    Status: open
    Test: RoomStoriesTest.anIdleMailboxFindsItsHostsAfterThreeReplacementsInAFewMinutes (expected to fail)
    Found by: a model testing b664abbb

**How it showed.** A mailbox had no reader and no new mail while its three hosts were replaced in four minutes, and each old one was switched off when it said so. It then refused mail and could not be opened, until it got a new token. No mail is lost.

**Cause.** Only a call teaches it the new hosts, and it made none.

**What is mended.** It greets its hosts every minute, which is enough for that pace (`anIdleMailboxLearnsOfHostsThatAreReplacedOneAfterAnother`). That costs each host one short request a minute for each mailbox, which is less than a connected reader's watch.

**What is left.** Simulated hosts can all be replaced between two greetings, and a router may be off or asleep for any time. Only an address of the group that outlives its hosts would cure that.
