# A ping could take almost two minutes

    Findings: new
    Status: fixed
    Test: PingsTest

**How it showed.** Found by a tester of the core, by reading. It has not been seen on real processes, and the check of every promise allows a ping 120 s.

**Cause.** A ping may wait 30 s for its destination's tunnels, 30 s in the backlog of new streams, and 52 s for its receipt. Nothing bounded the sum.

**Fix.** It fails with `timeout` 55 s after the router has read the request, as long as `open` and `send` may take, and its stream is ended. A `lookup` has no backlog or receipt to wait for.

**Cost.** A ping that would have been answered in its second minute now fails.
