# A desk is warned of a loss when one host is replaced and one then gets a new disk

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it shows.** Between two checks of a desk, a host is added, another is removed with a plain `publish`, and one of those that stay loses its disk, goes back to one from before the removal, or finds damage, and catches up. The desk says that mail may have been lost. None is, and T16 promises no alarm.
It is what remains of [the warning after a restart](false-warning-after-removal-and-restart.md), and was found by the author of that cure. `norDoesReplacingADiskAfterThat` shows it.

**Cause.** Of the two hosts that signed for the mail, one is gone and the other has forgotten. Only a third host can say that it copied that mail in time.

**Believing the third host fails.** An honest one and one that withholds the mail say exactly the same. So a desk that believed it would give up the rule that one hostile host cannot hide what two others have lost.

**An inventory was built, and failed too.** A second reader had proposed it. The host signs a list of its whole items, with their days of expiry, for each of its handovers, and its peers keep that list.
Back with a new disk, it takes its own handover from any peer, but only once each listed item is whole on its disk, has a tombstone or has expired. It needs one new request, and no new stored format, since a host can sign the list afresh for as long as it has the handover.
The trial held up to 1,000 items, in one response. With it `norDoesReplacingADiskAfterThat` passed, and so did every other test that `LossWarningTest` then had.

Its author then broke it with `butADiskThatSharedMailWithTheRemovedHostMeanwhileDoes`, which passes without it. A tip with two receipts was lost, and the desk was not warned. So it was not kept.
The inventory shows that the host has what it had at the handover. It cannot show that the host has shared no mail with the removed one since, in a run that it has forgotten.

**Why no fix is possible.** Host 1 is removed, and host 2 signs a handover, which host 3 keeps. Host 1 is switched off.

- In world A, host 2 loses its disk, and catches up with host 3. Host 1 is never heard of again. Nothing is lost.
- In world B, host 2 first runs for a while on a disk from before host 3 was added, or an empty one, and host 3 keeps silent. Host 1's disk is as old. Hosts 1 and 2 know of no removal, and neither does a source with the old invitation, so they confirm a tip, [as they must](host-cannot-know-its-successors.md). Both then lose their disks, and all goes on as in A.

All that knew of the tip is gone, but for the source, who cannot reach the desk. Hosts 2 and 3, the desk and the administrator hold the same bytes in both worlds, whatever was signed or stored before. So a desk that is silent in A is silent in B, where host 3 has hidden what two others have lost.
The warning says only that the desk cannot confirm that the mail was kept, and in A it cannot.

The same argument holds if the desk checks after the removal, or host 2 comes back with a disk that has the handover. There the desk is silent in both worlds, which is [a bug of its own](loss-beside-a-removed-host.md).
The inventory would have widened that bug to end this one, and a false warning is the lesser harm.

**The second reader agrees.** World B was run on real processes, with host 3 only paused, and the tip was confirmed by two and lost. So host 3 need not even be hostile.
World B now says that neither host knows of host 3, since [an empty disk that does know of it no longer counts](empty-disk-confirms-with-removed-host.md). Without that knowledge, the two are a newsroom that has had one disk replaced, and must confirm.
Host 2 can end world B with any disk, so the argument covers an old one and a damaged one too. These were tried against it:

- *The removed host signs that it has left, or erases its key.* Its backup has the key, and not the signature.
- *The administrator vouches for the new disk.* The folder is the same in both worlds.
- *Host 3 says for how long host 2 was away.* It can be as long in A as in B, and a hostile host 3 can say anything.

So any rule that ends this warning also keeps silent about a lost tip.

**To avoid it,** let the desks check after a removal, before a disk is replaced.

**Cure.** The proof needs world B, in which two hosts confirm a tip without the third. On [the store](../decisions/newsroom-clients-on-the-store.md) a host that has started confirms nothing until both other seats have answered, so that world is gone.
Changes that are made one at a time never move the time of the last break. `norDoesReplacingADiskAfterThat` passes, and so does the test that broke the inventory.
