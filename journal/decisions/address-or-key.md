# A floodfill has a router's address or its key, and not both

[Each floodfill now keeps this rule itself](records-or-addresses.md), and the code below is gone.

2027-01-10. Simulated, or in virtual time, unless it says otherwise.

## The problem

[Floodfills had an unlisted router's IP address beside its records](../bugs/floodfill-links-address-and-record.md). Each way in which one got the address had a rule of its own: for holders, for first holders, for first hops, for guards that had lost their role, and for those guards as holders. Cards had none.
The rule for holders left only a third of a small network to hold backups, [which broke promise 4](../bugs/empty-disk-and-dead-holders.md).

The judge hid most of it. It looked once, at the end of a run, only for backups, and not at all at the routers that `--unlisted` makes unlisted.
It now looks at every store and renewal, for links too, and nothing excuses those. On `bursts/uploads`, which has 30 routers and no fault, it then found 71 pairs at fe39cb7e, where it had found none.

## What was built

**One rule.** A floodfill is shown no key while it may have the router's address. Every way of getting the address begins with a link that the router dials, so `AddressTraces` follows only links, and need not know why one was made.
`TunnelRpcClient.choosePair` enforces it for records, renewals, aliases and lookups. It replaces `hidesBehind`, the count of first hops, `WITHDRAW`, and the rule of fe39cb7e.

Three more parts only keep that rule from costing promise 4.

| part | without it |
| --- | --- |
| `FORGET` makes a relay erase an endpoint's links and backups, and close the link to say so. Only a small table needs it | Where every floodfill is a card, a first start has no replica for a minute, or for ten while cards measure its line |
| Where floodfills are guards, unlisted routers keep their records at far ends, and backups anywhere below | Holders are a third of the relays |
| A floodfill that may keep the record is not dialled while another guard works | Roles swing back when a dead relay's ban lapses. A former guard was dialled 17 s after it had become a replica |

The first version kept a card as its second proxy even if that was the only floodfill, and so never published (`andWhenOneFloodfillIsLeft`). It now leaves that card, and a holder stands in.

A router that has lost its disk learns its former holders from their keepalives and offers (`FormerNeighbours`). A floodfill that guesses its address and port can use that to see whether a record pauses. So it works once, in the first 30 s after a start with no saved guards.

## What lost, on paper

| option | why not |
| --- | --- |
| Dial only three low cards, as a source does | It was the best candidate. But a list's low cards are replicas too once there are ten plain relays, and a list of three may have no low one. And all other calls of a join would be forwarded, by a third of the cards, while 40,000 routers start from one list. It would still hide a first start from a logging card among under twenty relays |
| Give a card no record for ten minutes | A quarter of first lookups would miss twice where half of the replicas are cards, and with a list of all floodfills there is no replica. A card that logs learns the same when the ten minutes end |
| Pass over only the router's own holders | A holder that knows the address would see that it is passed over. By role it learns only that the owner is unlisted |
| All routers keep records only at far ends | One rule less, but listed routers would have three replicas among nine relays for no gain |
| Holders offer backups without a link | An honest one would still have the address beside the record |
| Treat any stray packet as a sign that its sender has the address | A floodfill could test a suspect at any time |

## Costs

- Among under about twenty relays, an unlisted router's record has two to six replicas, where it had four to eight. They are its possible gateways too, so they could already cut it off. Readers ask them first.
- Holders are again up to two thirds of a small network, as at 4498513b, and [each sees a restart](../bugs/few-see-every-restart.md).
- With 64 subnets or more, cards are passed over until their links lapse: for a minute, or ten for the four that measure the line. Just above that size, twenty cards are a third of the table, so a new router's lookup of a dead address may end as a timeout.
- A card that does not answer `FORGET` is passed over for minutes. If it knows the address it can see that, as it could see the start.

## Asking far ends first slowed restarts under overload

`OverloadedRestartTest`, whose routers are all listed, missed in one draw at bb31d4ed. Readers asked the two or three far ends first, which were overloaded, though those below had these records too. They now do so only while no queues are reported.

| the test's sixty draws | mean look-up, s | mean restart, s | slowest, s |
| --- | --- | --- | --- |
| before bb31d4ed | 5.6 | 24.7 | 35.4 |
| at bb31d4ed | 7.1 | 26.6 | 51.8 |
| now | 5.2 | 24.3 | 43.2 |

So among queues, a reader may again ask one that lacks an unlisted router's record. Restarts of unlisted routers under overload were not compared.

## What a join costs

Eight unlisted servers start one after another in a calm network, in virtual time, and each is restarted after 45 s. One run of each, at bb31d4ed's parent and then at bb31d4ed. Packets are those to and from the server in those 45 s.

| floodfills, plain relays, cards | first start, median s | restart, median s | packets | of those, with cards |
| --- | --- | --- | --- | --- |
| 9, 0, 9 | 3.6; 3.5 | 3.4; 3.5 | 394; 405 | all |
| 14, 0, 3 | 3.5; 3.5 | 3.5; 3.4 | 457; 505 | 130; 98 |
| 14, 0, 14 | 3.5; 3.5 | 3.6; 3.5 | 484; 495 | all |
| 12, 24, 12 | 1.1; 1.0 | 1.2; 1.3 | 693; 722 | 241; 137 |
| 70, 30, 20 | 3.5; 3.5 | 3.5; 3.6 | 671; 689 | 367; 354 |

So a small network pays 2 to 11% more packets, for its further holders, the first pings of guards, and `FORGET`. A table of 64 subnets gets none of those, and the last row's difference is presumably that of the draws. CPU was not measured.
