# One machine gave one router a floodfill that nobody else used

    Findings: new
    Status: fixed
    Test: MarkedFloodfillTest

## How it showed

The attacker announces a new floodfill to a few routers, and answers nobody else, so that it enters no other table. Whoever then uses it as a replica or a hop is one of those.
It was found while looking for siblings of [the marked relay](marked-relay.md), and had two victims:

- **A floodfill that hosted an address.** In a young network most routers became one.
- **A source**, since two of its cards that had been told of the mark were two votes. Its first lookups came before gossip removed the mark.

## The cause

A floodfill must take a newcomer on its own word, or none could spread, and it repeats what it has taken. That broke [the rule](../../docs/protocol/netdb.md#joining) that nothing rests on one subnet.

## The fix

**A source, and any other unlisted router,** checks its first table with three *witnesses* before it draws a hop, and drops what two of them lack (`TableConfirmation`). They are drawn from the table, and its cards come last.
That alone was not enough: three cards among eight floodfills soon made a quorum in gossip, which brought the mark back within ten visits. So the same order now holds for the verifiers of gossip.

Two limits keep the witnesses from becoming an attack. They drop at most an eighth of the table. And where the cards are most of the floodfills, nobody comes last, or the few others would always decide.
Cards that are most of the floodfills are not particular to one source.

**A floodfill** [has no destinations](relay-restart-unmasks.md) unless its operator says that their location is no secret. The mechanism is unchanged there, and a test says so.
A second table for its destinations, kept by quorum reads, was not built. It would hide nothing, since the floodfill's restarts already give them away, and it would delay new replicas.
Merely counting votes had been rejected before: a mark that answers half of the floodfills is confirmed by some and not by others, and halving finds the host.

## What is inherent

A floodfill that is announced to all, or to a large part, reaches routers that start just then sooner than others. With no consensus, some routers always know more than others.
Only a card or a guard can tell which, and it can already [match the time](../../docs/threats/newsrooms.md) of a start with the lookup that follows.

## The cost

Three more comparisons of digests at a start, beside the fetching of relay lists. A floodfill that is seconds old may be dropped until the next round of gossip.

## Tests that changed

The first test had a floodfill as its victim. It now has the router that a destination is on by default, with the same attack and duration, and also looks at the table. The source's test is unchanged, and failed before.

## What was run

The tests, on 13 seeds. `sim --explore`, 60 seeds from 93200000, with the lab changed so that every router behind NAT was unlisted: none failed, and no restart took 20 s. Of 100 more from 93201000 only 93201064 failed, by overload, as it does with no unlisted router. The attack was not run on real processes.

**Attacked.** By reading only. Two hostile witnesses can drop an eighth of the table, or keep a mark in it, but that takes two subnets and a lucky draw. One cannot, since a disagreement always calls a third. A floodfill with `--public-location` has nothing left to hide, so its being marked is no fault.
