# Hosts that were all dropped at once went on confirming tips

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** Suspected by a tester of the operator's tools, and then shown with `FakeNewsroom`. Both hosts are down, and are replaced with `--abandon`. They come back. A source with the first invitation gets two receipts from them,
and the desks, which have moved, never see the tip. That lasted until the old roster was out of date.

**Cause.** A host learned of its removal only by calling a host that remained, and these knew none.

**Fix.** A host that was added later gives the roster to each removed host (`RemovalNotices`). An old invitation then leads on to the new hosts. [Until that call has come](host-cannot-know-its-successors.md), the fault remains.

**Cost.** One try a minute at each removed host that does not answer, for 90 days. A seized host is shown the new roster, which anyone with the new invitation can fetch.

**Rerun.** On real processes as `abandoned_hosts_come_back`.

**Attacked.** On real processes, once each: the new hosts restart, the old ones come back with their own or with empty disks, and restart again once they are told. Both times that took 61 s.
With their own disks, a tip sent with the first invitation arrived. With empty ones the source was told that no journalist is ready and that nothing was sent, as no desk had yet given any host its prekeys again.
By reading, a removed host is told once in each run of a new one. If all the old hosts are then restored from backups, [the fault was back](removed-host-keeps-its-mail.md) until a new host restarted.
