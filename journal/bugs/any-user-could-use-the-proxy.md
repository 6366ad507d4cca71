# Every user of the machine could use SOCKS and SAM

    Findings: new
    Status: fixed
    Test: AllowedUsersIT

**How it showed.** By reading. The application socket and the pages were the owner's alone, but any account could visit and publish through a router, or take calls from a session whose ID it guessed. Only notes said so.

**Fix.** Both ports serve the router's own user, and those named with `--allow-user`. The owner of the client's socket comes from the kernel's tables, as for the pages. Nothing is read from a connection before that. A stranger gets the protocol's refusal, and the log says why. Where the system does not tell, the router refuses to open the ports without `--allow-user '*'`.

**Cost.** Reading a TCP table took 14 ms on a machine with 128 GB, with one socket open, since the kernel walks its whole hash table. A client on an IPv6 socket needs two. So it is done on another thread, once for all connections that are waiting. `--allow-user '*'` skips it.
Netlink's `sock_diag` would answer for one socket at once, but needs native calls and kernel modules, and the service's sandbox forbids that address family.
The service lost `PrivateUsers`, under which all other users look the same.

**Datagrams.** A UDP table takes 2 ms, and a sender is then trusted for 5 s. But some clients close their socket after each datagram, which leaves no owner, and a stranger can do the same. So a session's ID of 16 characters or more serves as a password, and a shorter one needs an open socket of an allowed user.

**What remains.** An application with a long ID that is fixed, and not random, can have datagrams sent in its name by another user. That user can receive nothing. The console is still open to all users; it shows no address.
