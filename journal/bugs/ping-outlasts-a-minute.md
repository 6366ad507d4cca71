# A ping could take almost two minutes

    Findings: new
    Status: fixed
    Test: PingsTest

**How it showed.** Found by a tester of the core, by reading. It has not been seen on real processes, and the check of every promise allows a ping 120 s.

**Cause.** A ping may wait 30 s for its destination's tunnels, 30 s in the backlog of new streams, and 52 s for its receipt. Nothing bounded the sum.

**Fix.** It fails with `timeout` 55 s after the router has read the request, as long as `open` and `send` may take, and its stream is ended. A `lookup` has no backlog or receipt to wait for.

**Cost.** A ping that would have been answered in its second minute now fails.

**Attacked.** A second reader sent 1,200 pings at once on two connections, on real processes, and closed a third connection with 50 under way. With the far router paused, all failed after 52 s.
With the asking router also cut off for the first 25 s, the 600 that had to wait for tunnels failed after 55 s, and the others sooner. Each had one answer, and the next ping succeeded. Nothing was found.
`PingsTest` no longer throws when its stream is aborted. Its older cases assert at their end that it was not, which is as strict.
