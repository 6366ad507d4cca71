# While one host was down, a restart of another's router closed the group

    Findings: K13
    Status: fixed
    Test: RestartTest, CheckpointTest, SeatTest, FewHostsTest.aTipIsConfirmedWhileOneHostIsDownAndAnothersRouterHasRestarted, verify/harness/run newsroom --only three_hosts_one_down_routers_restart
    Found by: a model reading b664abbb

**How it showed.** With one of three hosts down, another's router is killed or upgraded. Mailboxes then refused all mail, and no tip was confirmed, until the first was back. That breaks promise 4.
It [had been closed as having no fix](store-gave-up-two-claims.md), on the ground that rented machines have no counter which a snapshot leaves out.

**Cause.** All that told a host that its disk was not an old one was in its process's memory.

**Cure.** Every Linux machine has such a counter until it reboots: its memory. A serving host keeps [a checkpoint](../../docs/protocol/store.md#catching-up) on a `tmpfs`, and its next process resumes the run if the disk still matches.
To the others that is a pause, so the protocol and its model are unchanged. Routers that all restart together no longer tell of a break either. [The decision](../decisions/resuming-a-run.md) has the options.

**What it costs.** Two writes of under 1.3 kB to memory for each commit, and one every ten seconds. A start first asks the other hosts, which takes a round trip, or 5 s if one is silent.
A virtual machine whose snapshot has its memory, and was taken while the router was stopped, can now resume on an old disk: within an hour of the snapshot, and while another host does not serve. With the router running, it always could.

Two hosts that were replaced while their routers were down, come back within the hour and cannot reach the third, now serve as they would after a pause: [a split](split-group-gives-no-warning.md).

**What is left** is [a reboot](reboot-beside-a-dead-host.md).
