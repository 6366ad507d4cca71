# An hour of mail beside a liar and other faults

One run on real processes, at ddc8b6ed6, so before the cures that followed it. Fourteen routers shared one core.
A hosted mailbox had a reader at each of two routers. Another was on a router that sleeps, and a third had one copy. One mail host ran `HostileMailHost`, and was given new lies 47 times.

In 3,610 s there were 90 faults: kills, pauses and cuts of routers and of one or two hosts, old and empty disks at the liar, and jumps of hours and days.

| | |
| --- | --- |
| sends | 74,675, of which 50,437 were `stored` and 22,985 `held` |
| showings | 67,288, and 10,572 in a last reading |
| acks | 6,373 confirmed, and 169 not |
| lost, shown after its ack, renamed, out of order, damaged, a false `gap`, or no outcome | none |

The checker was not tried on planted faults. Two `open`s and 47 acks had no reply, and were not traced to the kills and pauses that would explain them.
