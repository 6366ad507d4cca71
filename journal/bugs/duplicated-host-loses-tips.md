# A host whose key ran on two machines lost confirmed tips, and no desk was warned

    Findings: new
    Status: fixed
    Test: DuplicatedHostTest

**How it showed.** Found by a tester of operators' tasks, on real processes. A host's key was started on a new machine, which said that it had caught up. The old machine confirmed a tip, and was switched off.
The other host's disk was then replaced, and the tip was gone. If both hosts had new machines, switching off the old pair was enough.

**Cause.** Freshness and lineage take an address for one process. Callers reach either machine, so each lacked what the other had signed for, until its next poll or, with two pairs, for good.
The routers knew of the duplicate, but did not tell their hosts.

**Fix.** The router tells its host, which is then *fenced*: it gives no receipts, has not caught up, and vouches for no earlier run. It still copies, and can be read. When the duplicate has been gone for two minutes,
it begins a new run and catches up, as after a restart. `status` says what to do. The three tests failed without it.

Only ending the run, as the tester proposed, would not do. A new router is blind to a duplicate for its first 30 s, and may never learn of one that is switched off by then. The old one notices in under 10 s, so it is the old one that must stop signing.

**Cost.** For as long as a key is online twice, and two minutes more, its host counts as no copy. With two hosts a tip then has one receipt, and takes about a minute. If all hosts are duplicated, nobody can write, and sources are told so.
A thief of a host's key can cause this, but could already take the host's calls. The new run forgets its handovers, as after damage, so a source may be warned once too often.

The first seconds were [mended later](new-machine-catches-up-too-soon.md), and a part [remains open](duplicated-host-noticed-late.md).

**Rerun.** On real processes, 6 of 6 moves with an overlap kept the tip, which had one receipt, and the host confirmed mail again afterwards. With two new machines, 2 of 2 runs confirmed nothing, and all four said that they had not caught up.

**Attacked.** On real processes, no host believed in a duplicate after quick restarts, pauses of 28 and 40 s, a restart during a partition, or restarts with its clock off by 5 s, 40 s or an hour.
By reading, a stranger cannot cause that, since the evidence is a fresh lease set that the host's key has signed. Real duplicates were fenced, and the fence ended, but no test covers the router's telling its host.
Fenced hosts [confirmed a removal and a deletion](fenced-host-confirms-a-removal.md). With both hosts duplicated, a desk could not fetch a file until that ended, and said so.
Replacing a duplicated host also made the desk warn of lost mail, though none was lost.
