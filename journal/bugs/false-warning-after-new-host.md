# A desk was warned of a loss after disks and hosts were replaced one at a time

    Findings: new
    Status: fixed
    Test: RegressionStoriesTest, LossWarningTest, PublicationTest

**How it showed.** In `nobodyIsWarnedWhenDisksAndThenHostsAreReplacedBetweenTwoChecks`, the hosts' disks are replaced one at a time, one host is removed and another added. Desks that did not check in between were told that mail may have been lost.
[The lineage](epoch.md) had brought that, against T16 of [the promises](../../verify/promises/promises-newsroom.md).

**Cause.** For a pair of an old host and a new one, the desk needed a run that it saw at its last check. The old host had restarted since, and could not show that it did so before that peer was added.

**Fix.** A roster now [lists its changes](spare-removal-undoes-another.md), with their times. A host that is not stale, and hears of a peer that was added after it started, reports that its mail with that peer goes back to the beginning.
That passes to later runs like the rest of the lineage. So that a signer's clock which is ahead cannot make it false, no host is put to use before the time of its addition.

**A wrong guess.** That the host first caught up under a roster without the peer is not enough. An old disk may have forgotten the peer, and the third host never have heard of it. `anOldDiskThatHasForgottenANewPeer…` shows the loss that this would hide.
Nothing but the time tells the two stories apart.

**A sibling.** A desk took any two unexplained roster numbers for a host that had come and gone, so four renewals warned it. It now reads those hosts from the roster, and the search's judge has lost that excuse.

**Cost.** If the signer's clock is ahead, adding a host waits for that long. A desk still cannot confirm that nothing was lost, and says so, if between two checks two hosts were added, or two removed, or a dead one was replaced.

**Rerun.** The story, and on real processes `a_host_is_added_after_restarts`.

**Attacked.** `--abandon` could pass the rule on the time, and so [hide a loss](forced-host-hides-loss.md); it no longer can. By reading, a host whose own clock is wrong, or that was suspended, can only warn too often, and so can a signer's clock that is behind.
