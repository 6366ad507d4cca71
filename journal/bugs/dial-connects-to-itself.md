# `serve` could connect to itself while its service was down

    Findings: new
    Status: fixed
    Test: LocalPortsTest

**How it showed.** Found by a tester of the clients, on real processes. The service's port was in the kernel's ephemeral range. After 13,000 to 27,000 refused visits, one got success and an echo of its own bytes. While it stayed, the service could not bind its port.

**Cause.** The kernel picked the service's port as the source, and TCP's simultaneous open joined the socket to itself.

**Fix.** `LocalPorts`, through which `serve` and SAM's forwarding dial, resets a connection whose two ends are the same, and reports a failure. That costs nothing.

**Rerun.** The same load on port 45678: all 135,647 visits were refused, and the service could then start.

**Attacked** by a second reader, who read it and reran the tester's script on real processes. All 90,999 visits got SOCKS error 5. Nothing was found.
