# At hosts that mail had filled, the chat showed nothing

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.copiesFromALargerHostLeaveRoomForPins
    Found by: a model testing the fixes to stored mail, at 95454d0f

**Cause.** Copies from a larger host filled the others to 1 MiB, and pins were refused under 2 MiB. [What follows an unpinned message waits](unpinned-copy-comes-again.md) for its ack, and the chat acknowledges only whole files.

**Fix.** Copies of mail leave 2.5 MiB, and pins may use all but one. So mail alone no longer gets there. A filling host stops copying 1.5 MiB sooner.

If another program fills two hosts' disks, the mail still waits until there is room, and once 2 MiB wait, so do other streams. `status` now says so. To show it all the same would bring the repeats back.
