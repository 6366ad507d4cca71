# The first working commit

*Begun on 2027-01-04, at `8d5a5e9`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

`e2258d349758cb5f4f6a74f3916e2ccedac7b024`, called `first-working` in this journal, is the first commit at which the main job was seen to work
on real processes: a message crossed a network of routers to a cryptographic address, and its receipt came back. Later
versions are timed against it.

`./hollowmere demo --once` there, once built (real, one run, loopback, a 32-core machine shared with other work):

| step | seconds from the start |
| --- | --- |
| 20 router processes have joined | 5.4 |
| the receiver's address is published | 6.0 |
| the receipt, 47 ms after the send | 6.1 |
| every process has stopped | 6.7 |

Nothing had been tuned. It already has the application socket, `testnet`, `card` and `router`, so one driver can time
both it and any later commit.

## One stream for 25 minutes

Real, once, at `202b080`, in a testnet of 20 on the same shared machine: `scripts/LongStream.java 25 DIR/19 DIR/18` sent
7,062 messages of up to 20 kB each way on one stream, across two generations of tunnels. Every byte and receipt was
right. The wait had a median of 6 ms, a p99 of 17 ms and a worst of 64 ms, and the routers ended at 38 to 41 MB of PSS.
