# Rent for reservations

*Begun on 2027-01-04, at `d8874b3`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** A build of some 400 bytes held a reservation at three relays for ten minutes. So about a hundred bytes a second kept a relay's 512
places taken, and at 8 Mbit/s twenty busy tunnels did as much (finding 2 of [the review](../reviews/internal-reviews.md)).

**Options.** Only the last was built. The figures are arithmetic, for each relay that is kept full.

| option | what it costs the attacker | against it |
| --- | --- | --- |
| work for builds, rising to 22 bits as the second half fills | 250,000 hashes a second | One graphics card fills all 22,000 relays. Thin relays are nearly full of honest tunnels, whose owners would pay. |
| overbooking | what it really sends | A tunnel that wakes may find no room, so a reservation would no longer be one. |
| end the least used tunnel for each newcomer | a little more than an idle owner sends | Anyone could then end honest tunnels at any relay, and watch whether a known address loses a lease: a way to find guards. |
| warn idle tunnels when the relay fills, and have their owners pad | whatever is asked | A gateway would see the padding begin when its accomplice filled the guard. |
| **a fixed rent that honest owners always pay** | 7 KB a second by building anew every 10 s, or 10 by a cell every 20 s | It can be no higher than what an idle destination sends anyway. |

Large tunnels cannot pay in proportion, since an honest one idles for minutes after a transfer. So together they get at most half of a relay.

**What it costs.** Simulated, at seed 1, before and after this change alone:

| | before | after |
| --- | --- | --- |
| `everyday --routers 1000 --duration 300`: p99 | 1,388 ms | 1,399 ms |
| packets a router a second | 82.5 | 82.7 |
| `overload --routers 400`, where 2% flood builds: builds refused | 1,779 of 11,720 | 200 of 10,092 |
| messages confirmed | 271,125 | 268,479 |

`SquatterTest` mounts the attack, and checks that an owner with nothing to say loses no tunnel by it.

**What remains.** The attack is some sixty times dearer, and not gone. An attacker who behaves like 512 idle users cannot be told from them.

## Later: pay only a relay that is full

With [small cells](cell-sizes.md) the fixed rent would either have become four times cheaper for an attacker or, counted in bytes, have been most
of an idle router's traffic. The fourth option above was rejected because the padding would reach the far end. It need not: a hop passes a keepalive
outward only if its next hop asked for one. So now traffic counts by its bytes, a full relay asks its idle tunnels for a keepalive of a full cell's size, and
takes back those that have not answered in 10 s (`IdleTimeout`). Owners keep no account.

Simulated, `idle --routers 300 --duration 300`, with two cell sizes: 3,924 bytes and 19.8 packets a second with a small echo every 20 s, and 3,651 and 18.1 now.
The costs: a relay that has just been filled refuses for 10 s before it takes anything back, and an attacker pays only when an honest build
makes the relay ask, so a relay that nobody wants is cheaper to hold. An attacker's inbound tunnels are dearer, since a 9-byte echo no longer pays.

## Later: a late keepalive ends nothing

2027-01-05. In simulated surges on thin lines an honest keepalive was sometimes over 10 s late. The relay ended the tunnel, and cells on their way were lost, against promise 5.
The check did not see them, since they came for a hop that no longer existed. No timeout can tell a late owner from a silent one, so the question is what to do in doubt.
Only the last option was built; the figures are arithmetic.

| option | an attacker's cost for each relay | against it |
| --- | --- | --- |
| never end a tunnel | 100 to 200 bytes a second | The first attack is back. Whoever makes honest relays refuse steers paths to its own. |
| withdraw the credit first, and wait for the neighbour to confirm | the same | A hostile neighbour never confirms. Upstream, the cells are lost after 20 s instead. |
| only wait longer | 0.6 KB a second | A relay that has just been filled refuses for 120 s, not 10. |
| **after 10 s, move the reservation to a second pool; end the tunnel after 120 s** | 1.1 KB a second, where it was 7 | With both pools in use, a relay has promised its whole line and 150 MB. |

The 120 s is not fitted. Promise 5 already takes a link that gives no credit for 20 s as broken. Keepalives travel as credit does, and cross at most six links.
A relay remembers the ids of the tunnels that it has ended so, and counts whatever still comes for them in `cells_dropped_in_reservation`. `JammedTunnelTest` has both cases.
A reservation never moves back: one subnet could then hold two quotas of the first pool.
