# A host whose disk named only itself was believed at once, and yet said that it had not caught up

    Findings: new
    Status: fixed
    Test: HostFaultsTest

**How it showed.** Found by a tester of the operator's tools, on real processes. Host 1 is restored from a backup made while it was the only host. Host 3 is running, but calls only once a minute. Until then host 1 told a source that nothing was stored,
and had a tip sealed to a journalist who had been removed. And the only host of a newsroom went on saying in `status` that it had not caught up, until something was stored.

**Cause.** Having copied from every other host is true at once if there are none. And the freshness that `status` shows was updated only by copying.

**Fix.** A host that starts alone waits 90 s for a call, and answers no reader meanwhile. With an empty disk it knows no journalist, so it answers, but does not say that it has caught up. The upkeep updates the freshness too.
[If the other host stayed away](only-host-believed.md), the fault remained.

**Cost.** A newsroom with one host is closed for 90 s after each restart.

**Rerun.** The tester's four cases on real processes. The one with host 3 paused holds only because it ends within the 90 s.

**Attacked.** On real processes, a newsroom made with `--hosts 1` was restarted. Two sends failed, each after 35 s and with "Try again later", and the third was confirmed at 96 s.
Promise 4 is about reaching the destination, and the host answers throughout, with a refusal. No row of the newsroom's promises sets a time, and T17's check allows 120 s. So it costs time, and breaks none.
The wait cannot be kept to hosts that have had a peer: a backup from before the first `add-host` is the same disk, with the same key, as that of a host that never had one. It could be shorter if hosts called each other more often.
