# A flood made a hidden address draw more middle hops

    Findings: new
    Status: fixed
    Test: BusyHiddenAddressTest, RoleTest

**How it showed.** By reading. Whoever knows an address can make it busy, and it then built up to 16 tunnels each way. Each new middle hop learns a guard, and a hostile one that sees the flood knows whose. Only the threat model said to set `--max-tunnels 4`.

**Fix.** A published address on an unlisted router keeps to four tunnels, and four for its own calls, unless the router has `--public-location` or more than four guards. The limit is for each address: a router's limit of four would refuse a second address, and one of twelve would let the first take them all.
It is tied to `--max-guards`, since that is already the choice between a popular address and a hidden one, and raising `--max-tunnels` for a proxy's sake must not lift it.

**Gain and cost.** In virtual time, on 24 relays, three strangers sent to one address as fast as they could for 40 s. One run each: with the limit it kept 2 inbound tunnels, drew 12 paths in all, and received 3.3 MB a second. An address without it, on a relay, kept 16, drew 65, and received 4.5 MB a second.

**What remains.** A busy address still replaces its tunnels with wider ones, and a hop that reports a queue still moves one a minute. The simulator's unlisted routers do not have the limit.
