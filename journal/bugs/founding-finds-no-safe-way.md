# Founding mail hosts in a network that had just started failed, with advice to wait an hour

    Findings: K16
    Status: fixed
    Test: FirstErrandTest, GroupTest

**How it showed.** At ccc01354, with seed 52201, `mail-hosts found --wait-minutes 2` was started together with 16 routers on busy cores, and had four cards. Within seconds of their joining it gave up:
there was no safe way, and it said to wait for an hour or more. No fault had been injected. That voided two of the ten plans that found hosts.
With seed 52203 the hosts were online within 7 s, and were still empty when the command gave up two minutes later, with "The hosts are still catching up".

**Cause.** The command needs two proxies, and takes its two lowest cards. At those addresses the second is the eighth of the sixteen relays, the last below the midpoint.
So it counts as a possible far end whenever two more high relays than low ones are missing from the router's sample, and for 30 s afterwards. In virtual time they were missing for three reasons:

1. They had not started yet, or were not yet in three lists. The refusal is then right, since the hosts may be using that card as a far end.
2. They had just promoted themselves. In a small network floodfills are taken from the table and not from the lists, and the lists showed the new role first. Up to nine of the sixteen vanished, for up to 10 s. That shifted the roles of every kind of router.
3. So many others had been promoted that a relay's old registrars were no longer believed, and the new ones had not been asked yet. That lasts a second or two.

**A wrong guess** was that the router had drawn a high guard, which would have cost ten minutes. It had in none of the runs below.

**Fix.** A relay that a list shows as newly promoted stays in the sample for 45 s. That mends the second reason. The others end by themselves, and `found` and `accept-loss` now wait for that, for their `--wait-minutes`. If the time runs out they give that reason, in words about mail hosts.

| the 16 relays and the command start within | 2 s | 8 s | 16 s |
| --- | --- | --- | --- |
| networks, of 12, in which it was refused for a time, before | 3 | 1 | 4 |
| after | 0 | 2 | 3 |

Each refusal before the fix lasted 30 to 46 s. Those after it were not followed to their end.

A first version kept any listed floodfill whose router info was under 20 s old. But an idle router may first hear of a promotion later than that, and a longer time would count dead floodfills.

**What is left.** `tip send` and the newsroom's commands do not wait, so with so short a list they can be refused in a network's first minute. A guard that is drawn while most low relays are still down can [cost ten minutes](card-cannot-be-spared.md).
The failure with seed 52203 was not reproduced. It fits a refusal that began after one greeting. The wrong guess above [turned out to be right](guards-of-a-forming-network.md) for one start in fifty.
