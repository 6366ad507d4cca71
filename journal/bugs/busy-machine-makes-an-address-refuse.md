# On a crowded machine, an address with time to spare refuses most of its load

    Findings: new
    Status: fixed
    Test: GrantsTest.aThreadWithTimeToSpareHoldsNobodyBackWhateverQueuesItsTunnelsHave, GrantsTest.norOnceItHasCaughtUp, PoolIntakeTest
    Found by: a model running 6,400 real routers, at 8c850001

**How it showed.** Before any fault, four of five hot addresses answered `peer_full` to 40 to 80% of their messages, while their processes used 10 to 30% of a core. Their machines were 80% busy.
Later messages of a stream waited 8 to 19 s to be accepted, and newcomers failed after 9 s without paying. So it was the grants and their share that held them back.

**Cause,** by reading, since that run did not record the threads' use.

1. Any queue in the inbound tunnels counted as the address's own once its thread was half busy. That counts waits for a core, and wake-ups that more load would share. Relays on such machines have queues of their own.
2. Grants follow what is served, and are fewer than that while there is a queue. So a queue that the address could not shorten took them down to almost none.
3. The thread's lag counted as a queue of the same length, though credit keeps the socket's queue short.

**Cure.** Only a thread that is 95% busy has a queue, sends crowd notices or keeps slow tunnels. Below that, a guard's credit allows for its present round trip. A lag counts for more than 0.3 s only as far as the cells have become fewer.
[The decision](../decisions/closing-a-full-address.md) has the rest.

**Not shown** on one machine. With 32 real routers on five full cores, the hot thread was either truly full, or its tunnels had no queue when the old code ran.
In one run of the new code they had queues for 10 s, with the thread 41 to 51% busy, and the address paused and barred nobody.

In [the next rehearsal](../measurements/rehearsal-with-hot-addresses.md) no message failed before the first fault. Its machines were only 54% busy, and it had other cures, so that does not prove this one.

**It costs** a later start: a thread that becomes too slow is known to be full only at its next report, within a second.
