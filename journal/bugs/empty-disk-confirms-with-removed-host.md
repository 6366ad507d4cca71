# A host with an empty disk confirmed a tip together with a removed host

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** It is [the loss beside a removed host](loss-beside-a-removed-host.md), as that was first found. Its second reader showed both cases on real processes.
Of three hosts, host 1 was paused and abandoned. Host 3 was paused, host 2 got an empty disk, and host 1 went on. A source was told "Two of the newsroom's servers have confirmed it".
Both copies were then lost, and the desk said nothing. It was warned in the control, in which it had not checked since the removal, and host 2 got no backup.

**Cause.** Host 2 gave a second receipt once it had heard from one peer, and that was the one which did not know of the removal.

**Fix.** It was argued that the two must confirm the tip. They must take it, but need not count as two. A host that starts with no roster on its disk knows that it may have forgotten one.
So it gives −2 as its run with each receipt, and nobody counts that, until it has had the roster of every peer. An empty file, `recovering`, carries that over a restart.
The source is told of one server, which is true of the present hosts. No desk is warned more often than before.

**Cost.** While one host is silent and another has lost its disk, the second does not count, so in a newsroom of three each letter is confirmed by one. That ends when the silent host answers or is removed.
It is the same in a new newsroom until each host has reached all the others once, and for a host that is first started days after it was added. One hostile host can cause it by never answering such a host.
A sender in that state tries twice more before it reports one copy. Earlier senders still count the receipt.

**What failed.** At first an added host had to hear from every peer too. Three tests then failed, since a host is often added while another is dead, and a first start looks like a lost disk.
So on the day of its addition and the next, one peer is enough. Treating every restart so would cover old disks too, but T19 promises two receipts while one of three hosts is down and another restarts.
[Those cases stay open](loss-beside-a-removed-host.md).

**Rerun.** `anEmptyDiskConfirmsNothingWithARemovedHostEvenAfterARestart` fails without the cure. On real processes the source is now told of one server, in both cases.
The newsroom search passes 200 seeds, and six stories of the promise record that lose disks or replace hosts pass on real processes.
The three tests of the open bug now give host 2 an old disk in place of an empty one, and assert what they did.

**Attacked.** By someone who did not write it, on real processes. [A clock that said 1970 undid it](wrong-clock-ends-recovery.md), which is mended. The rest held:
the host was killed at the sync of `recovering` and at its deletion, and gave one copy until it had heard from all, and then two, even after a restart with a peer down.
Three disks were replaced in turn with no alarm. A recovering host that was left alone counted again once another was added. Hosts of `1e7b7c09` that were upgraded while one was down gave two receipts.
A source of `1e7b7c09` does count a recovering host, as said above. A desk is warned if one host loses its disk while another is down, and was under `1e7b7c09` too.
Only read: the deletion of `recovering` is not synced, so a power cut just after it can make a host wait for every peer once more. A removed host that forwards its mail takes a recovering host for one of the two that have it.
