# A server that was found reachable again did not register again

    Findings: F10
    Status: fixed
    Test: OldDiskTest

**How it showed.** A firewall blocked dial-backs for two minutes after a restart. The next check succeeded, but no floodfill listed the server.

**Cause.** `LocalRouterInfo.register` returned without setting its timer while the router counted as behind NAT. `refresh` set the timer
only when the registrars changed.

**Fix.** That return forgets the registrars, so the next `refresh` registers. It costs nothing.

**Rerun.** The test, in virtual time. It was not run on real processes.

**Attacked.** Dial-backs were blocked and let through again, twice over, for a relay among 10 and among 36 routers, and for a floodfill. Each was listed
within about a second of being found reachable. That check itself came about 15 minutes after the firewall opened.
