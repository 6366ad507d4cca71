# The dead stay in a large table of floodfills for over a minute

    Status: open
    Test: none in the tree, since it needs thousands of floodfills. The command is below
    Found by: [a rehearsal](../measurements/rehearsal-with-hot-addresses.md#the-second), and then the simulator

**How it showed.** In a cut of 15%, readers and replicas took their tables to be steady, and [denied addresses beyond it](not-found-in-a-partition.md). Builds met dead hops for the whole minute.
This run, with the table's size printed at each census, cuts about 360 of 2,392 floodfills off. One seed, and seven routers on unknown sides:

    ./hollowmere sim scenarios/everyday.json --routers 2600 --duration 100 --crypto stand-in --set floodfill_share=0.92 \
        --set destinations_per_router=0.1 --set traffic.messages_per_router_minute=1 --set churn_per_hour=0 --set warmup_s=70 \
        --set 'events=[{"at_s":10,"kind":"partition","who":"region:asia","share":1,"for_s":60}]'

| entries removed, seconds after the cut | 20 | 40 | 60 |
| --- | --- | --- | --- |
| four routers that sync often, as floodfills do | 1 to 6 | 17 to 49 | 100 to 266 |
| three that do not | 0 | 0 or 1 | 0 to 3 |

**Cause.** Only a floodfill's two predecessors notice its death, and gossip spreads each removal. Every floodfill pings what it is told of, so the number that it knows doubles about every 7 s: a round and a timeout. Other routers remove only what three floodfills all lack.

**The denials are cured** [another way](../decisions/ten-minutes-of-doubt.md). Builds and lookups still meet the dead, and go round them.

**Next.** An audit that went on while over a sixteenth of its pings fail would find them in seconds, but costs every floodfill hundreds of handshakes in a storm. An answer could name recent removals first. Neither was tried.
