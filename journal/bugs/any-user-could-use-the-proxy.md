# Every user of the machine could use SOCKS and SAM

    Findings: K52
    Status: fixed
    Test: AllowedUsersIT

**How it showed.** By reading. The application socket and the pages were the owner's alone, but any account could visit and publish through a router, or take calls from a session whose ID it guessed. Only notes said so.

**Fix.** Both ports serve the router's own user, and those named with `--allow-user`. The owner of the client's socket comes from the kernel, as for the pages. A stranger gets the protocol's refusal, and the log says why. Where the system does not tell, the router refuses to open the ports without `--allow-user '*'`.

**What lost.** The pages read `/proc/net/tcp`, and the first version did the same (the commit "Make the local ports, the browser and a hidden address safe by default"). One reading took 14 ms of CPU on a machine with 128 GB, with one socket open, since the kernel walks its whole hash table.
That needed a thread, batches and a cache, and SAM opens two connections for each stream, so it would still have cost more than a message does. Netlink's `sock_diag` answers for one socket in 14 µs (1,000 lookups, from Python), on the router's own thread. The pages use it too.

**Cost.** The service may use `AF_NETLINK`, and has lost `PrivateUsers`, under which all other users look the same. It was not run under systemd. On a Linux without `sock_diag`, the pages are guarded only by their secret path, as on other systems, and open no browser by themselves.

**Datagrams.** Each sender's socket is looked up. But some clients close their socket after each datagram, which leaves no owner, and a stranger can do the same. So a session's ID of 16 characters or more serves as a password, and a shorter one needs an open socket of an allowed user.

**The console** was left open to all users, and its counters show when a router is busy. It now serves the same users (`andOnlyTheyAreShownTheConsole`). So a Prometheus that runs as another user must be named.
A long ID also let in a sender whose socket was known to be a stranger's. It now counts only when the socket has no owner.

**What remains** is [that case](closed-socket-sends-as-a-session.md).
