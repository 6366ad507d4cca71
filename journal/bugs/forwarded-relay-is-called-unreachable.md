# A relay with a forwarded port was called unreachable if its NAT changed outgoing ports

    Status: fixed
    Test: ForwardedRelayTest
    Found by: a model testing b664abbb

On real processes, a relay's port was forwarded as the guide says, and its NAT gave each outgoing flow a random port. A stranger with its card reached it, but it said "behind NAT", did not relay, and told its operator to forward the port.

**The cause.** The port that it was seen from was taken for the one that it listens on, in three places: its own router info, the dial-backs, and the check that a router info comes from the endpoint that it names.

**The cure.** `PublicEndpoint` has two candidates, the port that peers see and the listening port. It takes the second at once if peers see different ports, and changes to the other whenever 8 s of a test bring no dial-back. Peers dial back to the port that the router info names, and require only its IP address to match.

With the cure, the same relay says `reachable` (one run). An option for the public port would have been less code, but the default would have stayed wrong.

**What it costs.** A machine can have dial-backs, and as a listed relay dials, sent to any port of its own IP address. So that it cannot push out a relay behind the same NAT, a router info from another port replaces no other router's. A forwarded relay that comes back with a new identity is therefore listed only once its old entry has lapsed.
A port that is forwarded under another number, by a NAT that also changes outgoing ports, is still not found.
