# In a small network, `mail-hosts found` and `status` found no safe way for minutes

    Findings: new
    Status: fixed
    Test: CardCheckTest; verify/harness/run router --nemesis none --hosts --routers 14 --load 0.2 --seconds 1 --delay 20 --seed 93018, just after a plan at other addresses
    Found by: a model checking the promises, at c60cfd3d

With all of fourteen relays up, `found` gave up with "There is no safe way to the hosts". In another run `status` refused about 60 times in five minutes, which broke R83. [The check](../reviews/mail-as-facts-on-real-processes.md) has the runs.
There were two causes. The harness met the first, and users would have met the second.

## Networks on one machine shared their witnesses

The failing command passed when it ran alone. So did 800 visits in virtual time, at the harness's addresses, among 9 to 26 relays.

A command leaves its [witnesses](earlier-visit-dates-a-call.md) in the user's keyring of the kernel, and network namespaces share that. So the guards of every other run on the machine counted as witnesses, for ten minutes.
One that is low in its own network can be high in another. Among eight relays at 11.1.0.1 to 11.8.0.1, as the checker's own script had them, 11.5.0.1 is a guard. Its position is 0.68, where the harness's midpoint is 0.50 among fourteen and 0.65 among nine.

| on real processes, at 353d3c74, once each | `found` |
| --- | --- |
| alone | succeeds |
| after a plan with eight relays at those addresses | no safe way |
| the same, with a keyring for each plan | succeeds |

The keyring of the original runs is gone, so that they failed for this reason is an inference. `drops two` was not run again with seed 93017 on the old harness.

**Fix.** The harness runs each plan's `mail-hosts` in a user namespace, which has its own keyring. The commands of one plan still hand their witnesses on.

**The product is right to refuse.** It cannot know that a witness which no list names is not a relay that is cut off just now. To key witnesses by the network namespace would lose them between two sandboxes on one address.
Someone who calls two networks from one machine may have to wait for ten minutes between them.

## A short list made it dial a far end

Drawn addresses showed the second cause. A source needs two proxies, so it dialled its two lowest cards before it knew any role. If the second was in the upper half, it refused, and did so again at each start.
That was [known as a cost](card-cannot-be-spared.md), but not how often it is paid.

**Fix.** It dials the lowest card, and asks the others through that one whether they may be far ends. One that may be names a low relay in its place (`CardCheck`, `Referral`). So does one that is the last below the midpoint, as the harness's second card is among nine.

| networks in which it was refused, in virtual time | before | after |
| --- | --- | --- |
| three cards, 9 relays | 39 of 100 | 4 |
| three cards, 14 relays | 49 of 100 | 7 |
| four cards; 9, 14 and 26 relays | 7, 11 and 5 of 40 | 0, 0 and 0 |

In those that are left, [every card is high](three-cards-can-leave-no-way.md).

**Why no rule is weaker.** To begin through one card had been rejected, since a lone proxy chooses who seems alive. Here it is asked for nothing but the referrals, which are signed. If it withholds one, that card is dialled as before.
A first version began once two cards were settled. The lowest could then have passed on only an accomplice's referral, so it waits for all.

**Cost.** A list of under twelve subnets adds one call through a proxy to each start, and up to 4 s if a card is dead or slow. A substitute is trusted like a card on that card's word alone. The card could have been the proxy itself, so a hostile one gains nothing.
An honest one names a hostile relay up to three times as often as the attacker's share, as with guards. That replaces a refusal, except for a card at the very edge.

**It shares no root** with [partitions](partition-hides-the-lower-half.md), where the roles are known and no low relay is left, nor with [the last two guards](two-guards-become-one.md).
