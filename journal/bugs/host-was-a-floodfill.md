# A newsroom's host was a relay and a floodfill, so sources dialled it

    Findings: new
    Status: fixed
    Test: HiddenHostIT

**How it showed.** In a small network a host was promoted to floodfill. A source dials the floodfills as it starts, so the only new address in the host's records when a tip arrived was the source's, 20 times of 20. This is the first part of V2.

**Cause.** `--newsroom-host` left the router's defaults as they were: relay if reachable, and be a floodfill if needed.

**Fix.** A host's router is client-only (`RouterConfig.hiddenServer`), unless it has `--newsroom-relay` or `--floodfill`. It issues no router info, so nobody learns of it or dials it. It takes a new identity at each start, so a card from its time as a relay opens no link.

Plain `--client` was rejected. That takes a new port at each start and keeps no peer backups, so a wiped host whose bootstrap peers are dead would not come back. It also keeps to four guards under load.

**Cost.** Hosts no longer count towards a network's six subnets, and their own traffic is no longer mixed with relayed traffic. A testnet's hosts still relay, since it may have only six routers and gives no anonymity.

**Rerun.** The test, `GuidesIT`, `OperatingIT`, and `verify/newsroom` with two hosts and seed 1, all with hosts that do not relay. So was one story of the review's newsroom `record`.
