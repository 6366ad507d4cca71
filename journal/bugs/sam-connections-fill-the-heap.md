# Thousands of SAM connections can fill a router's heap

    Findings: new
    Status: fixed
    Test: SamSessionTest, EndedLabelsTest

**How it shows.** Found by a tester in [the third attempt at floods](../reviews/floods-third-attempt.md), on real processes. A local program opened connections to the SAM port, and left an unfinished datagram of 40 KB on each. The router exited with `OutOfMemoryError` after 10 s.
It takes `--sam`, and a program on the same machine that means harm, which [the threat model](../../docs/threat-model.md#assumptions) assumes there is not.

**Cause.** Up to 16,384 local sockets may each hold 40 KB of input and 256 KiB of replies. `MemoryPlan` counts neither, and the replies' count leaves out their buffers' overhead.

**A sibling.** Each connection of the application socket remembers 32,768 ended labels, which nothing counts either. A program that used long labels on one connection after another filled a router's heap within 110 s, and another application's messages then took up to 42 s. That needs no `--sam`, and has no test.

**What was first proposed.** No cure was built, for lack of time to test it. `LocalSocket` could charge what it holds to one `Budget`, and reset a socket without a session or a stream that finds no room. Labels could be remembered as hashes.

**Fix.** Every local TCP socket charges its unparsed input and unsent replies to one `Budget` of 2.4 MB, taken from the share for long lines. When that is overdrawn the socket that holds the most is reset,
so a hoarder cannot cost a modest client its half-written command. Replies and datagrams are held back before that, by the budget's thresholds, which replace two constants.
One frame of a socket that carries a stream is not charged, or a busy site whose router is short of memory for sending would have its visitors reset.

Ended labels are kept as 64-bit digests (`EndedLabels`): 0.8 MB for a full table in place of about 11 MB. It takes an open destination to end a label, so `--max-tunnels` bounds the tables at 64. They are not part of `MemoryPlan`.
