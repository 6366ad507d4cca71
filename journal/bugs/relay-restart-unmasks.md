# One machine found the relay that hosted a known address, at its next restart

    Findings: new
    Status: fixed
    Test: StrangerAtFloodfillsTest, RoleTest, HiddenServerTest

**How it showed.** An address's lease set says when it started, and a router info says when it was issued, both to the second. Floodfills list router infos to anyone, and any router with a public IP address was a relay.
A stranger that asked for the lists once after each restart found 10 hosts of 10, among 48 routers. This is [F3](strangers-as-diallers.md) by another way.

**Why blurring the dates is no cure.** The router info also has a new 0-RTT key after each start, so polling the lists shows the same. Without that, a stranger can keep a link to every relay and see which one breaks.
An address's restart cannot be hidden either: its streams fail with `peer_restarted`, and promise 4 has it back within 45 s. A first answer, to advise `--client`, was only a warning.

**Fix.** `Role` keeps the two apart.

- A router is unlisted unless it has `--relay` or `--floodfill`.
- A relay opens no destination unless it has `--public-location`. That includes unpublished ones, since a site sees its visitor's streams end. Options that need one stop it from starting, and the socket says `relay_only`. Behind those hints, its limit on tunnels is 0.
- The role belongs to the data directory, which is a relay's once it has `router.key`. Such a directory does not host even with `--client`, and one with destinations' keys neither starts to relay nor prints a card.
- An older directory has that key. So it goes on relaying if it has no addresses, and otherwise does not start until its operator has chosen. Its mail is not touched.
- `--testnet` implies both options. The simulator makes its own settings, and its routers both relay and host.

Relaying by default and leaving the lists at the first `open` was rejected: the relay that leaves points at the address that arrives. So was refusing with "restart unlisted", for the same reason.

**Two siblings.** An unlisted server, as a newsroom's host already was, still dialled some thirty floodfills at each start, and any of those could make the same match. It now asks through its cards and guards, as a source does.
And in a small network it drew ten new holders for its peer backups at each start: 28 routers of 48 saw one of five restarts. It now saves its holders, and at most 17 do.

**What is inherent.** Its guards see it restart ([so do holders](few-see-every-restart.md)), and two routers on one machine reboot together. The stop of an older program that both relayed and hosted is seen as all its earlier stops were.

**Cost.** Users no longer relay for each other, so a network needs volunteers, and a user's traffic is not mixed with relayed traffic. An upgrade needs a decision from whoever hosts. A router whose cards and guards are dead starts 2 s later.

**The test** runs the same attack twice, with the same limits: it finds at least 9 of 10 addresses on relays, and under 2 on unlisted routers. `RoleTest` shows that the second is what no options give.

**Rerun.** On real processes in a network namespace, without `--testnet`: twelve relays, two default routers and two newsroom hosts carried a message and a `tip send`, a relay refused `listen`, and a directory with both kinds of key did not start.
`record unlisted` kills, wipes and restarts four default routers, with half of the network and every bootstrap peer dead. Two runs broke only the stated limit on old disks, and the slowest restart took 12 s. One between them [had too few addresses](shared-memory-links-destinations.md). The newsroom's `record --parts hosts` kept every rule. The stranger's attack itself was run only in virtual time.

**Attacked.** [On real processes](../reviews/unmasking-again.md) the lists showed no host, but [a port scan](scanner-sees-restarts.md) did, and so could [one floodfill](stand-ins-unmask.md). A folder of 550eb3a8 with four mailboxes was refused with the hint, and moving it lost no mail. The package now says so when it is upgraded.
