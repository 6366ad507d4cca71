# Routers that had just restarted were told that online addresses were offline

    Findings: new
    Status: fixed
    Test: EarlyLookupTest, PartialTableTest
    Found by: reading the history of a run of 5,000 real routers, at b4609645

**How it showed.** A tenth of the machines lost their power and came back [overloaded](returning-machines-stay-full.md). In the next 80 s, about 55 messages from their routers failed with `not_found`, though their targets had had no fault, and had published long before.
No sender that had stayed up was told so. Some routers were told it of two or three targets. The checker had excused these messages, since their senders had just started.

**The cause.** A lookup chose its floodfills when it began, and could begin as soon as the table had one entry. It then waited for tunnels, which need the whole table, and asked those that it had chosen. Any floodfill would deny any key, so they made a quorum.
The history has no tables, but it fits. On the three routers that were read, the denials came within about 4 s of the first tunnel, other lookups had been waiting for up to 7 s, and two of the denied targets were found 2 s later.

**A wrong guess** was that the tables had been agreed with parts missing. The logs showed whole ones.

**Two cures.** A lookup that began without tunnels chooses again once it has them. And a floodfill that is asked as a replica says *unsure* unless it is among the ten nearest in its own table, so that a quorum needs their tables to agree with the reader's, whatever else may be wrong with that.
The second does not apply under 80 subnets, since [replicas are not simply the nearest](unlisted-address-is-not-found.md) in a small table.

**Afterwards,** the next run of 5,000 had no such denial among 18,643. Its one violation was [after a partition](not-found-after-a-partition.md).
