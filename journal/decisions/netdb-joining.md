# Joining without a circular wait, and whom to count

*2027-01-05*

**The problem.** A young network whose founders rent from one provider never formed. A router issued its router info only once its clock was set; the clock needed
three subnets; and it could ask only routers that were listed. At `a9de868`, simulated:

```
./hollowmere sim scenarios/real-lines.json --routers 60 --duration 120 --seed 1 --seeds 10
```

Every message failed on 5 of the 10 seeds, and the lab reported no violation, since a network that accepts nothing keeps every promise.
The same rule had the opposite fault too: a newcomer that knew one router took that router's time.

## Where to cut the circle

| option | |
| --- | --- |
| Let fewer subnets set the clock when no more are known | Rejected on paper. A hostile bootstrap peer decides how many are known. |
| Date router infos by the machine's own clock | Rejected on paper. One dated years ahead would outrank all of that router's later ones. |
| **Issue an undated router info** | The date only orders one router's infos, so they can count from 0 until the clock is set. |

Listing and promotion now need no clock. That made it possible to *raise* the clock's least quorum to three subnets always, and to draw no relay until floodfills in two subnets have answered.
The price is that a network with one floodfill, whose other routers all refuse promotion, no longer carries anything. Its routers already said that it was too small.

The lab now fails such a run (`formation`), and `status` has `waiting_for`.

## What forming exposed

Once those networks formed, some of them failed 0.4% to 1.5% of their messages, all with exactly six subnets. In each, a destination had both gateways in one subnet, and a peer had both
middle hops there, so no route was permitted. Tunnels were kept apart by relay, which had been the same as by subnet until [a subnet had several](netdb-crowded-subnets.md). They are now kept apart by subnet.
On seeds 1 to 50 at 40 routers, of which 26 span six subnets, that took the failures from 136 to 9 of 149,198. The nine are in a network where half of the subnets are single lines of 1.5 Mbit/s, which refuse 88% of builds.

On new seeds at `979b08c`, simulated, with no violation:

| `--seeds 50 --seed 51000 --duration 300` | networks that span six subnets | failed, of unexcused messages |
| --- | --- | --- |
| `real-lines`, 24 routers | 3 | 0 of 16,988 |
| 40 | 32 | 0 of 286,184 |
| 60 | 46 | 0 of 622,782 |
| 100 | 50 | 0 of 1,124,258 |

**A second batch misses the target of 1 in 1,000.** At `6bf06fc`, 50 seeds from 54000 at 40 routers failed 1,977 of 253,616, in 3 of the 28 networks that span six subnets. Each of the three has exactly six.
In the two that were traced, half or a third of the subnets are single lines of 1.5 Mbit/s among the lowest positions. In seed 54049 both guards' subnets are, 94% of builds are refused, and a fifth of the messages fail.
Roles go by position and ignore capacity, so two such lines must be first hops for 600 tunnels, and have room for about 330. [That was mended later](relay-roles.md#six-subnets-some-of-them-slow).

`small`, on 200 seeds from 52000, failed 0, 9 and 1 messages at 12, 16 and 24 routers, of 261,210, 357,796 and 550,693. Networks of four or five subnets say that they are too small, and carry only some messages.
On 14 real processes with public addresses in a namespace, with all four floodfills in one /16, one round of `verify/audit/small` with two killed and one restarted failed none of 886.

## Invented relays

The bounds between [roles](relay-roles.md) followed whatever was listed. One floodfill could list 64 relays that do not exist, at low positions, and leave its accomplice the only real guard among twelve routers.

| option | |
| --- | --- |
| Count a relay that two registrars list | Two hostile floodfills defeat it. And at full size a router's 14 lists hardly overlap, so it would count nearly nothing, and would need a switch by size that the liar could flip. |
| Count a relay that has answered a ping | Robust, but it shows a source's address to every relay, and uses up the strangers that the test of reachability needs. |
| **Count what three lists name, and from each list about three times the usual number of others** | One rule at every size. In a small network honest lists have no rest, so a liar adds none. |

Only the last was built, at first with three times the median. `RelaySampleTest`, in which a newcomer must count 65 of 80 routers, then failed on about one seed in ten, with as few as 50:
a router that holds two thirds of the lists can have most of them confirmed in full, so the median was 0. Twice the upper quartile cured that, but let two liars have more counted. The limit is now twice the median plus the upper quartile, which a quarter of the lists can move.
Two liars also raised the limit by leaving honest relays *out* of their lists. So a subnet with a floodfill in the table now needs no further lists.
Hops are drawn from what is counted, and from whatever two lists name, so that one liar cannot hide a relay.

A bootstrap peer could do the same with invented *floodfills*, which a starting router takes on its word. Those now count only once they answer, or another subnet has them too.
`InventedRelaysTest` fails without either rule. Three hostile floodfills with neighbouring places still succeeded, [until lists had quotas](netdb-hostile-lists-and-nat.md).
