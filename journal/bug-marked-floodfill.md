# One machine can tell whether an address is hosted on a given floodfill

    Findings: new
    Status: open
    Test: MarkedFloodfillTest

One machine can tell whether an address that it knows is hosted on a given floodfill, and in a young network most routers become floodfills. If an address's location matters, start its router with `--never-floodfill`. In the same way a hostile contact card can give one source a floodfill that nobody else uses, and see its first lookups.

## How it shows

The attacker announces a new floodfill to the suspect, and answers nobody else, so that it enters no other table. The suspect's destinations then use it as a replica, and in a small network as a hop.
It was found while looking for siblings of [the marked relay](bug-marked-relay.md). Any other router is touched at its start, since two cards that were told of the mark are two votes. Gossip then spreads or removes it, but the first lookups come sooner.

## The cause

A floodfill must take a newcomer on its own word, or no newcomer could spread. Its destinations use the same table. This breaks [the rule](../docs/protocol/netdb.md#joining) that nothing rests on one subnet.

## What to try

No cure was built. Keeping such an entry out of the relays alone would gain nothing, since it would still be a replica.

Give destinations and `RelaySample` a second table, which takes an entry once the subnets that list it outnumber those that do not, as `UnconfirmedFloodfills` counts. Serve that table to starting routers too.
A floodfill's destinations would then learn of new replicas a few seconds later, which promise 4 must be searched for again.

**Attacked.** The digests [are now salted](bug-chosen-digests.md), and the second test, of a source, was added. No cure was built. Counting votes would not be enough: a mark that answers half of the floodfills is confirmed by some and not by others,
and halving finds the host. The second table must be kept as any other router keeps its own, by quorum reads that ignore what this floodfill was told.
