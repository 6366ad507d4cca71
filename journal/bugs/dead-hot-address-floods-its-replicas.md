# While a hot address is down, its senders' lookups take a quarter of the network's bytes

    Status: fixed
    Test: DeadHotKeyTest
    Found by: [a rehearsal](../measurements/rehearsal-with-hot-addresses.md#the-first) with 6,400 real routers

**How it showed.** Two hot addresses lost power. Requests to floodfills rose from 9,000 to 27,000 a second, and each of their 16 replicas took 500, up to 115 times the mean. That lasted until they were back, on machines that were already full.

**Cause.** Every sender that waits looks the address up again every 3 s, and asked two cache nodes each time. And a reader among queues sends one request at a time. Its first answer, *quiet*, was then followed up at the replicas, and a second miss asks all eight. So the negative cache failed just when the network was busy.

**Fix.** A first *quiet* is followed up at another cache node: 11 requests became under 4 in the test. For 30 s after two cache nodes have said it, a lookup asks one: 2.0 requests became under 1.5.

**Cost.** In those 30 s one hostile cache node can make a lookup end empty, where it took two. The next, 3 s later, draws another. A caller who will soon give up still hears two.
