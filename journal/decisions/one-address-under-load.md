# One address under load

2027-01-08.

**The problem.** One router confirmed 8,100 short messages a second over 3,000 streams, at 87 µs of its thread for each. The target is 20,000, and 5,000 first contacts a second.

## The profile

`lab busy streams`, with a testnet of ten on three cores of a full machine, under async-profiler. There the same build takes from 85 to 130 µs from one round to the next, so only shares of the process's samples are given.

| | before | what was done |
| --- | --- | --- |
| Choosing a route for a receipt | 12%, and 31% while tunnels reported queues | It compared 16 tunnels with 3 leases against each of about 17 used routes, four times over. Now only routes that are in use or have failed are looked at, and the search stops when nothing can be cheaper. The choice is the same |
| Collection | 21% | The young generation grows only at a full collection, so a busy router kept an idle one's 2 MB for two minutes. One is now forced when the heap has doubled |
| A `write` for each message | 5% | Lines that end within the first 2 KB of a write share it |
| Hashing the lease again for each datagram | 2% | The route has the hash |
| Writing its own address as text for each message, by accident | 1.4% | Removed |
