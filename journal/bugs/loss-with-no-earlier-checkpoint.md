# A reader who looks like a newcomer is not warned of mail that two hosts have lost

    Findings: new
    Status: fixed
    Test: LossWarningTest

It takes the loss of both copies of a letter, and of everything that shows that its reader had been there before. So copy a desk with `desk backup`, and replace no disk until the other hosts have caught up.

**How it shows.** Found by the author of the cures for [an early backup](early-backup-hides-loss.md) and [a later tip](later-tip-hides-loss.md), while attacking them, and shown in one process only. Both cases break T15.

- A desk's folder goes back to a plain copy from before its first check, and the hosts lose its prekeys with its mail: `evenIfTheHostsHaveLostItsPrekeysToo`.
- A source sends a tip while one host has an empty disk, and the other, which has their earlier tip, is silent. That one then loses its disk too: `evenIfItsSourceCouldNotSeeTheEarlierTip`.
  They are told how many of their messages are stored and that any other may be lost, and get no warning beyond that. If that host is back when they send, and all but the one with the empty disk say that they have caught up, [they are now warned](tip-after-a-partial-reading-hides-loss.md).
  A host that has just restarted, or a third that is silent, leaves them unwarned as before.

**Cause.** The only checkpoint from before the loss is lost too.

**Why no fix seemed possible.** In the first case the desk and the hosts hold just what they would for a new desk at its first check, after the hosts had restarted.
Hosts could say how long they have run, and the roster says when a journalist was added. But that changes the protocol, and would warn new desks of mail that they cannot have had.

In the second, the hosts end up holding just what they would if the later tip were the source's first. A tip could leave out the run of every host that has not caught up. But if the other host is silent then, the tip would have no run at all,
and its source would be warned after a single restart, against T16.

**The second reader does not agree that no fix is possible**, so this stayed open. Both pairs of histories are alike only for the programs as they are.

- A desk could take its first checkpoint when it is made, so that every copy of its folder has one. Making a desk would then need the network and running hosts, or leave the gap as it is. This was not built.
- The hosts cannot tell a first tip from a later one, but the source's program knows that it could not read them all. That mended the case in which the silent host is back in time, and has caught up.
  The test used to skip the reading while both hosts answered, which a source's program does only with a new phrase. Its first host is now silent for the whole visit, and it asserts what it did.

**An attempt that failed.** Such a visit left out every run that had not caught up, even if none remained. The second test then passed. But the source was warned as well when the silent host came back with all its mail,
and nothing more had happened, and would be for as long as that tip was stored. To heed such a checkpoint only while no earlier tip is stored would just put that off until the earlier one expires or is deleted.

**Cure.** On [the store](../decisions/newsroom-clients-on-the-store.md), the hosts say when they may last have lost confirmed mail, so a reader needs no state that could be lost with it.
A desk notes when it was made, which every copy of its folder has, and is warned of any later break. A source is given the time of the break, and knows whether they wrote before it. Both tests pass.
