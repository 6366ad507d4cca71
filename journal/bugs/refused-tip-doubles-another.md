# A refused tip let the one before it be sealed twice

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** Suspected by the author of [the cure for Cancel](cancelled-tip-called-unsent.md), and shown by its second reader in a test, not on real processes. A tip may have arrived, every host refused a different one, and the first was sent again.
The desk had it twice, against T53.

**Cause.** A program kept only the tip that it had sealed last.

**Fix.** After a failure it goes back to the last tip that may have arrived. `norIsItDoubledThoughEveryHostRefusedAnotherInBetween` failed before.

**What failed.** Going back only when the same text is sent again. A reply that was read in between then settled the wrong tip, and an equal answer to it would not have been sent: `butAReplySettlesItThoughAnotherWasRefusedInBetween` guards that.

**Cost.** None.

**Attacked.** Another reader only read this cure, and found no fault in it. Beside it, on real processes, [a tip without a receipt was shown after the next one](unconfirmed-tip-shown-last.md).
