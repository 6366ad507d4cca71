# One floodfill tied a source's address to the newsroom

    Findings: V1
    Status: fixed
    Test: MarkedRelayTest, OverlappingListsTest, CorroboratedRelaysTest

## How it showed

A floodfill listed one relay of its own to each router that asked, each time with a new key and port. Whoever built to that key was that router,
and as the endpoint the relay saw the newsroom's lease. It unmasked about one source in ten among 60 routers, and located published addresses in the same way.

## The cause

A subnet's members were taken from the nearest registrar alone. Agreement between lists was counted by subnet, and never by key and port.
A destination's first tunnels, which are all that a short visit uses, are drawn from those lists.

## The fix

`CorroboratedRelays`: a relay is drawn only if two lists give it the same key and endpoint. Three siblings went with it. A 0-RTT key is a mark too. So is a capacity that is
large for one asker and zero for all others. And the list from the relay's own subnet does not count, or one machine could register with a single honest floodfill and cast the deciding vote.

That rule alone leaves a large network with hardly any relay to draw, so lists are made to overlap:

- They are fetched in groups of three neighbours (`Registrars.group`).
- In a crowded subnet of floodfills, a relay registers with members that are the same fraction of the way through it. With independent choices, two lists of subnets with 24 members shared one relay in six.
- In a crowded subnet of relays, all registrars list members in one order, which changes slowly. A seed from the asker was rejected: a floodfill that knew it could recognise the asker's choice of members in a lease set.

The size of the network, promotion and the time still use every credible subnet. A network with one floodfill has no second list, and must still be able to grow.

## The cost

About twice the list traffic: three lists in 90 s instead of one in 60, and twelve more at a start. A list in a crowded network has up to 64 entries instead of 21. A relay two of whose three registrars have just died is not drawn
until it has registered again. Routers of older commits register with other members of a crowded subnet, which still accept them.

One simulated pair of `everyday --routers 1000 --duration 120`, before and after all of this round's changes to the router: the directory's traffic rose from 444 to 548 bytes a second for each router, and its share of the CPU
from 7% to 23%. A median join took 2.6 s instead of 2.0, and the slowest router of a network that starts all at once was ready after 20 s instead of 10. No message failed in either.

## What is left

Two subnets can still mark a relay, and a floodfill can match a router's start with a new tunnel by time. [The threat model](../../docs/threats/floodfills.md) has both.
Lists that a destination fetches through its tunnels need no second opinion, since the floodfill does not know who asks.

## What was run

The three tests of `MarkedRelayTest` failed before and pass now. `sim --explore`, 200 seeds from 77000000: none failed. The attack was not run on real processes.

**Attacked.** No way was found to have one list decide a relay. A card that gives its relay a new key at the honest registrars for each source that it sees gets the same result, by reading; [a card is now no far end](card-as-far-end.md).
[Chosen digests](chosen-digests.md) made such a mark permanent for a floodfill.
