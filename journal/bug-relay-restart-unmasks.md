# One machine finds the relay that hosts a known address, at its next restart

    Findings: new
    Status: open
    Test: StrangerAtFloodfillsTest

Anyone who knows an address can find its router when that restarts, if the router is also a relay, as one with a public IP address is by default. If an address's location matters, start its router with `--client`.

**How it shows.** An address's lease set says when it started, and a router info says when it was issued, both to the second. Floodfills list router infos to anyone.
A stranger that asks for the lists once after each restart found 10 hosts of 10, among 48 routers (`norByTheDatesOfRelays`). In a large network it would take a second restart.
This is [F3](bug-strangers-as-diallers.md) by another way. It does not touch sources, desks, or routers behind NAT, which are not listed.

**Why blurring the dates is no cure.** The router info also has a new 0-RTT key after each start, so polling the lists shows the same. Without that, a stranger can keep a link to every relay and see which one breaks.
An address's restart cannot be hidden either: its streams fail with `peer_restarted`, and promise 4 has it back within 45 s.

**What should be tried next.** Do not publish an address on a listed relay unless its operator says that its location is no secret. That changes the default for every server, and takes relays from
small networks, so it is a decision about the design. The threat model and the guide to hosting a site now say to use `--client`, which is a warning and not a fix.
