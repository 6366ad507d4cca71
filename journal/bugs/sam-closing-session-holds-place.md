# A SAM client that was run again was refused, since its old session still had the place

    Findings: new
    Status: fixed
    Test: SamSessionTest

**How it showed.** Suspected by a tester, and then reproduced on real processes by the developer of the connectors. With the router at its limit, a client that left and came back with new keys got `no_capacity`.

**Cause.** A session stays for 0.1 to 15 s after its socket has closed, and only a session with the same keys waited for that.

**Fix.** A session that finds no room while another is closing waits too, for at most 16 s. The closing one still counts, since its memory is still in use.
A client that left while it waited was given its session all the same, which then held the keys and the place until it was ready. Its wait now ends.

**Cost.** A refusal can come 16 s later. `open` and `serve` on the application socket do not wait: for them the place is simply taken.

**Rerun.** On real processes, three returns of three were refused before the fix, and none after it. A testnet ignores `--max-addresses`, so the limit was `--max-tunnels`, which gives the same refusal.

**Attacked.** A second reader filled a real router with sessions, and replaced one five times, 20 ms after it had closed. None was refused. A client that leaves while it waits was only read. Nothing was found.
