# A SAM client that wrote without a pause silenced its router

    Findings: new
    Status: fixed
    Test: SamSessionTest

**How it showed.** Found by a tester in [the third attempt at floods](../reviews/floods-third-attempt.md), on real processes. A client sent datagrams on its control socket, as fast as that took them. Messages to another application on the router waited 22 s, until it stopped.
With empty lines in place of datagrams, 40 of 40 timed out.

**Cause.** `SamConnection` read more after each command, and went on while there was one. So the router's thread never came back to its packets and timers.

**Fix.** A connection has 64 commands in a turn, and then goes on in a later one.

**Cost.** A turn for each 64 commands. The rate of datagrams was not measured.

**Rerun.** Both cases gave 40 of 40, each within 0.1 s. The test fails without the limit.

**Siblings,** by reading. The application socket reads 32 KiB in a turn, SAM's UDP port 64 packets, and a byte stream only what it has room for.

**Attacked.** On real processes, pipelines of 62 to 100,000 pings got every reply in order, with the client's output open or shut. None was lost around a name lookup at the end of a turn. 100,000 took about 2 s.
One older fault showed: [a client that shut its output and read late lost commands](half-closed-sam-client-loses-replies.md).
