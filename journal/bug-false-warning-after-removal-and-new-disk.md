# A desk is warned of a loss when one host is replaced and one then gets a new disk

    Findings: new
    Status: open
    Test: LossWarningTest

**How it shows.** Between two checks of a desk, a host is added, another is removed with a plain `publish`, and one of those that stay loses its disk, or finds damage, and catches up. The desk says that mail may have been lost. None is, and T16 promises no alarm.
It is what remains of [the warning after a restart](bug-false-warning-after-removal-and-restart.md), and was found by the author of that cure. `norDoesReplacingADiskAfterThat` shows it.

**Cause.** Of the two hosts that signed for the mail, one is gone and the other has forgotten. Only a third host can say that it copied that mail in time.

**Why it stays.** An honest third host and one that withholds the mail say exactly the same. So a desk that believed it would give up the rule that one hostile host cannot hide what two others have lost. A false warning is the lesser harm.

**To avoid it,** let the desks check after a removal, before a disk is replaced.
