# Questions for short ids could keep a router on a wide line hashing

    Findings: new
    Status: fixed
    Test: SyncFloodTest.oneAddressCannotKeepARouterHashingItsTable
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

Each question has its own salt, so its answer takes a hash of up to 400 router infos. They were charged only for their bytes, against a budget that grows with the line.
In virtual time, one address had a relay with 100 Mbit/s and 500 floodfills answer 1,950 questions a second. That is 780,000 hashes a second on the router's thread. The CPU was not measured.

**Fix.** A subnet gets 10,000 ids a second. Beyond that it gets whole buckets, [whose cost is bounded](sync-floods.md). Giving no answer would have let a client starve its proxy's subnet with 25 questions a second.

**What is left.** As with signatures, there is no bound for all subnets together but the line's.
