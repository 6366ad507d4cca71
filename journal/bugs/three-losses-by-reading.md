# Three ways to lose confirmed mail were known only from reading

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.aFloorThatIsHeldUpForAWholeMoveErasesNoneOfIt
    Found by: the models that made those fixes, at 1a36c1e0

Each was what a fix had left. Each now has a test, and its own entry has its status.

| it takes | outcome |
| --- | --- |
| A hostile host, two routers that pin one key, and then an old ack | Reproduced, and [open](liar-splits-an-election.md) |
| A move to hosts of mail over two days old, and another router's floor that is delayed for the whole move | Reproduced, and [fixed](move-falls-below-the-floor.md) |
| A newsroom's `add-host` with no `publish`, both other disks lost, `--accept-loss`, and a restart of both before the third has caught up | [Fixed](accept-loss-forgets-the-third-host.md) |
