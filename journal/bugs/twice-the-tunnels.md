# A router keeps about 29 tunnels, where the aim is 8 to 16

    Status: open
    Test: ThriftyPoolsTest.aRouterWhoseFourAddressesWriteKeepsAtMostSixteenTunnels
    Found by: a model testing b664abbb

**How it shows.** A router of `everyday` has 3.75 addresses, which all write about once a minute. It keeps 27 to 29 tunnels. A router with one or two addresses is within the aim.
Relays hold state for the others, and their keepalives and builds are about a sixth of all packets.

**Cause.** An address needs [four tunnels at the least](../decisions/how-many-tunnels.md#four-is-the-least-for-an-address), since no far end may see both its calls and its name. While it is in a conversation, it keeps a second of each.

**The cost of 15.** With one of each, a message cannot take the quicker of two tunnels, and a dead one has no spare. [In simulation](../decisions/who-rests.md#fifteen-tunnels-again) the calm p99 was 17 to 32% longer, and over three times as long while a tenth of the routers died.
Drawing two paths and keeping the quicker won the calm p99 back, but chooses paths by latency, and an outage's p99 was still 37 to 49% longer.

**To try.** Two-way tunnels would give two of each kind with four circuits.
