# Routers that had just restarted were told that online addresses were offline

    Findings: new
    Status: fixed
    Test: PartialTableTest
    Found by: reading the history of a run of 5,000 real routers, at b4609645

**How it showed.** A tenth of the machines lost their power and came back [overloaded](returning-machines-stay-full.md). In the next 80 s, about 55 messages from their routers failed with `not_found`, though their targets had had no fault, and had published long before.
No sender that had stayed up was told so. Some routers were told it of two or three targets. The checker had excused these messages, since their senders had just started.

**The cause is inferred,** because the history has no tables. A reader whose table lacks the part around a key takes other floodfills for its replicas. Any floodfill would deny any key, so those made a quorum.
Why a table would lack a part was not traced. A bucket is decided once two subnets give it alike, and many of these routers' peers had just started too.

**The cure.** A floodfill that is asked as a replica says *unsure* unless it is among the ten nearest in its own table. The lookup then ends as a timeout, and the stream asks again. So a quorum now needs the tables of the reader and of the floodfills to agree.
It does not apply under 80 subnets, since [replicas are not simply the nearest](unlisted-address-is-not-found.md) in a small table.

**Not mended.** An owner whose table lacks that part stores its record at floodfills that are too far, and is ready although readers do not find it. In the same run, the addresses of a region that had been cut off for a minute were denied for up to 55 s after it had healed, presumably for that reason.
