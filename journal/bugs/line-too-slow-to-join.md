# A router whose round trips took over 2.4 s could not join

    Findings: new
    Status: fixed
    Test: SlowLineTest, LineDelayTest, NetworkClockTest

On such a line a running router kept its links, and carried messages. After a restart it was not reached until the line was faster, which breaks promise 4.

**How it showed.** Found by the author of [the cure for round trips of just over 2 s](slow-line-has-no-time.md), in virtual time: reached in 20 s with 2.3 s added, and not in 100 s with 2.5 s.

**Cause.** A dial is given up after 14 probes, or 2.5 s. Beyond 3 s, no answer was exact enough to set the clock either.

**Fix.**
- A response to a dial that was given up shows a slow line, unless another neighbour has answered promptly meanwhile. Dials then *listen* for longer, and send no more than before.
  So the search for stand-ins did not have to slow down, as was feared: what it must limit is who is being *sent to* when the line comes back.
- The clock then takes answers of up to 5 s, and knows by how much its error may exceed the usual allowance: 1 s at most. That is taken off every freshness signature and deadline that the router makes or checks.
  On any other line the clock's rules are as they were.

Rejected: longer dials for everyone, since builds and lookups would learn of a dead router twice as late; and trusting the machine's own clock within the answers' range, which can be a whole round trip off.

**What remains.** The tests add 3.2 s, for a relay and for an unlisted server. [Slower lines](round-trips-over-five-seconds.md) were taken up later. It was not run on real processes.
A mail host's deadline for a write does not take the excess error off.
