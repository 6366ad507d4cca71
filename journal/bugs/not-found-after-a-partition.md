# Addresses were called offline for a minute after their partition had healed

    Findings: new
    Status: fixed
    Test: HealedPartitionTest.norDoTheOthersUntilOwnersThatWereCutOffHavePublishedAgain
    Found by: the check `absence`, in [the fourth rehearsal](../measurements/large-table-rehearsal.md#the-fourth-rehearsal)

A region with a sixth of 5,000 real routers was cut off for a minute. These lookups of its addresses ended as `not_found` after it was back:

| s after the partition's end | 0 to 15 | 15 to 30 | 30 to 45 | 45 to 60 | later |
| --- | --- | --- | --- | --- | --- |
| lookups | 1,833 | 871 | 377 | 85 | 3 |

The check counted one. It leaves an owner 30 s to return, and the others had had no renewal acknowledged lately. But their routers were online. The owner that it named had stored its record in its own region meanwhile, and was found again 40 s after the end.

**The cause.** Floodfills are unsure of a key if over a quarter of its replicas have lately come or gone. A sixth seldom is that. And the rule asks whether the *replicas* have moved, while here the *owners* had been away.

**The cure.** Floodfills that come back with the router infos that they left with have not restarted, so they were cut off. If a sixteenth of the table does so within 45 s, every key counts as unsettled. A stream then goes on asking, and is delivered once the owner has published.
Meanwhile an address that is really offline gets a timeout, and its lookups are repeated.

| option | why not |
| --- | --- |
| Any growth of the table by a sixteenth | Machines that return from a power loss would cause it too. Those denials are true, and their lookups would be repeated while the network is at its busiest |
| Owners publish faster after a partition | It is worth doing, but only shortens the time |

**Not shown.** This has run only in virtual time, with 40 floodfills. What the repeated lookups cost in a large network was not measured, and the table above suggests that a few owners take longer than it waits. [During the partition](not-found-in-a-partition.md) nothing changes.
