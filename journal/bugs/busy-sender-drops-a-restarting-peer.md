# Beside uploads, a short message to a restarting address failed at once

    Status: fixed
    Test: OutcomesTest.norIsAMessageToOneEndedForMemoryThatAnotherPeerHolds
    Found by: a model that tried to break [the cure before it](list-of-the-lately-gone-blocks-the-online.md), before its release

**How it showed.** On real processes, an application had eight uploads of 1 MB to a slow peer. Its 100 bytes to an address that was back 4 s later failed as `timeout` after 0.6 s.

**Cause.** A stream without a record gave up its memory for any other that was starved, however little it held.

**The cure.** It does so only while streams without a record hold 2 MiB together.

A short message was still ended beside a list of long ones to absent addresses. So a stream that holds under half of their mean is now spared (`OutcomesTest.norAShortOneForMemoryThatAListOfOthersHolds`).
