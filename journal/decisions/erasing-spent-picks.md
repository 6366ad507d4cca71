# Erasing the picks of acknowledged mail

**The problem.** A start lists every fact, and a pick stayed for 34 days. After 40,000 keyed letters, all acknowledged, the listing took 72 s in simulation, and [`open` failed](../bugs/busy-mailbox-opens-slowly.md) at 40. A pick says nothing once its keys are done.

| option | why, or why not |
| --- | --- |
| Erase a pick in the same write as its letter | A listing is no snapshot. One host can answer before it has the done keys, and the other after it has copied only the pick's tombstone. The reader then picks a resend, and the message changes its name |
| Raise the picks' floor with the parcels', but not past a key that is not done | It costs no record. But it has the same race, keeps two days of picks, and one unread letter holds it back |
| First put the done keys on all three hosts | It stops while a host is down, and to know it a run must write every key twice |
| **Once an hour: done keys on two hosts, then a ballot, then tombstones** | Chosen. Every reader that began its listing earlier is outbid, and no reader shows a keyed message before its own pick is chosen. So the election that exists closes the race, and two hosts suffice |

**It costs** one tombstone for each keyed letter, which takes the pick's row, and up to four round trips for each 1,024. Another router's reader is outbid once an hour, and then takes two more round trips. A run now learns the highest ballot from its own record, since the picks that told of it may be gone.
The first version erased even one pick, at a run's first ack. `RoundTripsTest` then saw 1,307 ms against its 1,300. Whether the extra writes or a moved draw did that was not traced. Fewer than eight picks now wait, which also spares a device that sleeps.

**Labels** now go with the acks, ten days after their last use. The socket promises seven, and a file already kept them for nine. That alone triples the answers that a mailbox can have.

**Evidence.** The random model has both rules. It fails 516 of 1,500 seeds if any pick may go. Without the ballot it fails no seed of 1,500, but the story `a_pick_is_erased_during_a_listing`, which is the race above. For that its ballot's listing became one call, as in the code.
An erased pick can only make fewer keys count as acknowledged, so it cannot lose mail.
