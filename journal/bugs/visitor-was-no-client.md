# A visitor's router behaved as a server

    Findings: new
    Status: fixed
    Test: RoleTest

**How it showed.** By reading. The site guide's visitor had no `--client`. So its router kept one port for good, and left backups with up to ten relays, [which see its address and its restarts](few-see-every-restart.md). That buys an address its way back after a lost disk, and a visitor has none.

**Fix.** A router with `--socks` is a client, unless it relays, has `--public-location`, is given something to publish, or has keys of an address in its data directory.

**What lost.** Making every router without addresses a client: a server's first start has none either, until its application opens one.

**What remains.** A router that starts as such a client, and is then given an address over its socket, has no backups until its next start.
