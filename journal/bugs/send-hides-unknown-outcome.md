# `send` did not say that its message might have arrived

    Findings: new
    Status: fixed
    Test: ClientCommandsIT

**How it showed.** Suspected by a tester, and then reproduced on real processes by the developer of the connectors. The router was killed after the far application had the message. `send` printed `no_router`, just as when nothing has been sent.

**Cause.** Every lost connection was reported alike. A known outcome was lost too, if the router stopped before it could answer the `status` from which the hint is made.

**Fix.** From the moment that it writes the request, `send` reports a lost connection with `"outcome": "unknown"`, and says so in words. The error is still `no_router`. A known outcome is always reported.

**Cost.** None. **Rerun.** The same kill, on real processes.

**Attacked.** A second reader ended a real router with SIGKILL, and with SIGTERM, once the far application had the message. `send` said `unknown` both times. Nothing was found.
