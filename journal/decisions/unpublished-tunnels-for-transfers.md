# Wide inbound tunnels that are never published

2027-01-08.

## The problem

A transfer made its receiver exchange its inbound tunnels for wide ones, and [the lease set showed that](../bugs/leases-show-a-transfer.md). Unlisted routers and newsroom hosts had stopped doing so, and took three to four times as long to receive 20 MB.

## The design

A published address has a third pool, which is empty until a transfer comes. A stream that brings one is offered two of its leases and one published lease, in the reply leases that every stream has already. The sender did not change.

Its tunnels serve until they expire, and are replaced only while transfers go on. So a stranger can make it draw two more paths in ten minutes, and no more by starting and stopping. They do not count toward a hidden address's four tunnels, and no guard is drawn for them.

## When to build them

A stranger can send a transfer too. The expiry of the leases that it gets shows whether they were built for it, or for someone else some minutes before. That is far less than the lease set showed, and takes traffic, but for a newsroom it could still date a tip.

Simulated, `lab transfers scenarios/transfers/internet.json --simulated --sizes 1MiB,20MB --pairs 9`, with seeds 1 and 2. Medians in seconds. All receivers are listed.

| | 1 MiB | 20 MB |
| --- | --- | --- |
| before: published tunnels turn wide | 2.42; 2.85 | 5.94; 5.91 |
| a third pool, at once | 2.37; 2.55 | 5.61; 5.52 |
| a third pool, once a published tunnel reports a queue | 2.72; 2.85 | 7.58; 6.96 |

A queue in a published tunnel is something that anyone can see by pinging. So in the last row the pool shows no transfer that was hidden before, though it shows it to one who looks only now and then.
Unlisted routers and newsroom hosts take that row. Addresses on relays, which showed every transfer to everyone, take the second.

With the three lines behind NAT set to `"role": "unlisted"`, and 18 pairs, eight transfers of 20 MB took 17 to 34 s before. Now all take 5.2 to 7.7 s. None of this was timed on real processes.

## Options that lost

- **A pool for each peer** would show a stranger nothing of others. But addresses are free, so it needs a limit on builds, and a stranger could then see that limit being used. He could also use it up.
- **Closing the pool when the transfer ends** would shorten the trace to two minutes, and let a stranger force five times as many paths.
