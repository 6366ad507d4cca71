# Three ways to lose confirmed mail are known only from reading

    Findings: new
    Status: open
    Test: none yet
    Found by: the models that made those fixes, at 1a36c1e0

None has been reproduced. Each is what a fix left.

| it takes | entry | to try |
| --- | --- | --- |
| A hostile host, two routers that pin one key at once, and then an old ack | [The liar](liar-voids-stored-mail.md) | Ask all three hosts before such an ack, which fails it while one is down |
| A move to hosts of mail over two days old, and another router's floor that is delayed for the whole move | [The floor](move-falls-below-the-floor.md) | Have hosts refuse a floor over records that its writer had not listed |
| A newsroom's `add-host` with no `publish`, both other disks lost, `--accept-loss`, and a restart of both before the third has caught up. It loses only overdue tips | [The third host](accept-loss-forgets-the-third-host.md) | Keep that guard on the disk |
