# One machine can tell whether an address is hosted on a given floodfill

    Findings: new
    Status: open
    Test: MarkedFloodfillTest

One machine can tell whether an address that it knows is hosted on a given floodfill, and in a young network most routers become floodfills. If an address's location matters, start its router with `--never-floodfill`.

## How it shows

The attacker announces a new floodfill to the suspect, and answers nobody else, so that it enters no other table. The suspect's destinations then use it as a replica, and in a small network as a hop.
It was found while looking for siblings of [the marked relay](bug-marked-relay.md). Sources, desks and newsroom hosts are not floodfills, and are not touched.

## The cause

A floodfill must take a newcomer on its own word, or no newcomer could spread. Its destinations use the same table. This breaks [the rule](../docs/protocol/netdb.md#joining) that nothing rests on one subnet.

## What to try

No cure was built. Keeping such an entry out of the relays alone would gain nothing, since it would still be a replica.

Give destinations and `RelaySample` a second table, which takes an entry once the subnets that list it outnumber those that do not, as `UnconfirmedFloodfills` counts. Ask for its bucket in full: a digest has 16 bits and no salt,
so a mark can be made to leave it unchanged. That also lets a mark that two liars have put into any router's table escape gossip, so salt the digests too. A floodfill's destinations would then learn of new replicas a few seconds later, which promise 4 must be searched for again.
