# A client with only IPv6 was ready, and could not send

    Status: fixed
    Test: NoRouteTest, Ipv6IT

**What happened.** A router is listed at one address. Relays that have both kinds, and joined by IPv4, are listed by IPv4, but answer a contact card that names
their IPv6 address. A client with only IPv6 joined through such cards, learned the table and the time, and said `ready`. Every guard that it drew was an IPv4
address to which it had no route. With relays on IPv6 alone, `router` listened on `0.0.0.0` unless told otherwise, heard nobody, and blamed blocked UDP.

**The cause.** Readiness was about what the router knew, and nothing asked whether it could reach a first hop.

**The cure.** The driver answers one question, `Carrier.hasRouteTo`, by connecting a UDP socket, which sends nothing. Guards and a client's cards are drawn only among
relays that it has a route to, and with none the router waits for `route`. A client also listens on IPv6 if a card or a saved peer is there. `NoRouteTest` and `Ipv6IT` show it.

**What lost.**
- Leaving unreachable relays out of the sample. Only the first hop must be reachable, and a lost route would have emptied the table and moved the roles.
- Always listening on both families. A client would then draw IPv6 middle hops that its IPv4 guards cannot reach, and anyone could list such relays.
- A second address in each router info. Subnets, positions and roles would have two values each. [A bridge](../decisions/bridges.md) serves these clients instead.

**Not cured.** A route that exists but leads nowhere looks like any other dead line.
