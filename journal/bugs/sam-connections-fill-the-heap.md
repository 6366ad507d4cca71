# Thousands of SAM connections can fill a router's heap

    Findings: new
    Status: open
    Test: SamSessionTest

**How it shows.** Found by a tester in [the third attempt at floods](../reviews/floods-third-attempt.md), on real processes. A local program opened connections to the SAM port, and left an unfinished datagram of 40 KB on each. The router exited with `OutOfMemoryError` after 10 s.
It takes `--sam`, and a program on the same machine that means harm, which [the threat model](../../docs/threat-model.md#assumptions) assumes there is not.

**Cause.** Up to 16,384 local sockets may each hold 40 KB of input and 256 KiB of replies. `MemoryPlan` counts neither, and the replies' count leaves out their buffers' overhead.

**A sibling.** Each connection of the application socket remembers 32,768 ended labels, which nothing counts either. A program that used long labels on one connection after another filled a router's heap within 110 s, and another application's messages then took up to 42 s. That needs no `--sam`, and has no test.

**To try next.** No cure was built, for lack of time to test it. `LocalSocket` could charge what it holds to one `Budget`, and reset a socket without a session or a stream that finds no room. Labels could be remembered as hashes.
