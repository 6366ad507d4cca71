# After a cut, a busy address refuses callers for half a minute though it has time to spare

    Findings: new
    Status: open
    Test: GrantsTest.newcomersAreAdmittedSoonAfterItsThreadHasTimeAgain (expected to fail)
    Found by: a model running 6,400 real routers, at 649c07d9

**How it showed.** In [the rehearsal](../measurements/rehearsal-with-hot-addresses.md), 15% of the network was cut off. Every hot address then answered `peer_full` to 17 to 31% of its messages for 30 to 70 s, while its process used half of a core or less, as a mean over 30 s.
At the two that were traced, later messages of a stream waited 3 to 6 s at the median to be accepted, and newcomers failed after 9 s without paying. So it was the grants and their share.

**Cause,** by reading, since the run did not record the threads' use in each second. One full second is enough for the tunnels' queues to count as the address's own, and after a cut many have long ones.
It then closes, or nearly. Once it has time again, grants grow from ten a second, and the share rises by at most 30 a second when no stream waits any more. The test shows that second half.

**Tried.** Nothing.

**To try.** Start the grants again from the rate that was served before, divided by the thread's use, and let the share go back to what it was if the queue is gone within seconds.
Both can overshoot.
