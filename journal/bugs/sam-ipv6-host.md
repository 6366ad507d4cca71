# A SAM datagram session with an IPv6 host stopped the router

    Findings: H10
    Status: fixed
    Test: SamFaultsTest

**How it showed.** `SESSION CREATE STYLE=DATAGRAM HOST=::1` was accepted, and the first datagram from anyone ended the process.

**Cause.** The bridge's UDP socket is IPv4. Sending to an IPv6 address throws an unchecked exception, and the router's thread is fail-stop.

**Fix.** Such a session is refused. The sibling, a `serve` or `STREAM FORWARD` target of `[::1]` on a machine without IPv6, now fails like any target that cannot be dialled.

**Cost.** None: such a session never worked.

**Rerun.** The test. On real processes, the review's `sam_ipv6` now stops where its session is refused. The sibling was not run, since it needs a JVM without IPv6.

**Attacked.** A second reader read the other places that dial or send to a local address, and found no further way to the exception.
