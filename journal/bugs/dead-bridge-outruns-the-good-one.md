# A bridge that passed nothing on kept a router from a good one

    Findings: new
    Status: fixed
    Test: BridgeClientTest.bridgesThatPassNothingOnDoNotOutrunOneThatIsFurtherAway
    Found by: a model testing the connectors, at bac96f4a

**How it showed.** The nearer of two bridges took connections, but its UDP was dropped. With the other 200 ms away, the router stayed off the network.

**Cause.** Half a second after leaving a bridge, the client dialled it again. It opened first, and that cancelled the dial to the good one.

**Fix.** The client remembers all that it has left since a relay last answered, and dials those only once the others have failed.

**Cost.** If a good bridge is left because its relays were silent, and the only other swallows dials, the return takes up to 20 s.
