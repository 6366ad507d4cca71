# A desk is warned of a loss when one host is replaced and one then gets a new disk

    Findings: new
    Status: open
    Test: LossWarningTest

**How it shows.** Between two checks of a desk, a host is added, another is removed with a plain `publish`, and one of those that stay loses its disk, goes back to one from before the removal, or finds damage, and catches up. The desk says that mail may have been lost. None is, and T16 promises no alarm.
It is what remains of [the warning after a restart](bug-false-warning-after-removal-and-restart.md), and was found by the author of that cure. `norDoesReplacingADiskAfterThat` shows it.

**Cause.** Of the two hosts that signed for the mail, one is gone and the other has forgotten. Only a third host can say that it copied that mail in time.

**Why it stays.** With handovers as they are, an honest third host and one that withholds the mail say exactly the same. So a desk that believed it would give up the rule that one hostile host cannot hide what two others have lost. A false warning is the lesser harm.

**A fix is possible,** in the view of the second reader, who did not build it. The two say the same only because a handover does not name its mail.
The host that signs one is honest, and still has its disk. It could also sign the hash of a list of its items, with their days of expiry, and its peers would keep that list with the handover.
Back with a new disk, it would take its own handover from any peer, but only once each listed item was whole on its disk, had a tombstone or had expired. A peer that withholds one then fails the test, and the warning is true.
Damage to a stored list, or a peer that withholds it, would still raise the warning, but neither could alone. It takes a new version of the handover, and a request for the list in pages.

**To avoid it,** let the desks check after a removal, before a disk is replaced.
