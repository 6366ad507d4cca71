# A tip without a receipt was shown after the next one

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** Suspected by the second reader of the cures for the pages, and shown by the next on real processes, in one run of one. "publish" reached one host and was cancelled. That host was paused, and "stop" went to the other and to the desk.
When the host came back, the thread ended with "publish", against T7. With a receipt in place of Cancel, the order was right.

**Cause.** Only a receipt uses up a tip's number, and a desk put tips of one number in the order of their arrival.

**Fix.** A tip's `seen` also names the different tips that its program has offered since the last receipt, and a desk shows it after those. `aTipWithoutAReceiptStaysBeforeTheNextThoughItArrivesLater` failed before.
[A later visit cannot name them](unseen-tip-shown-last.md).

**An option that lost.** Using up the number at every offer is simpler. But if the tip never arrived, the desk would show a gap, and the source would be told that it had reached the hosts, against T11.

**What failed.** The first sort boxed every tag, and `RepeatsTest` caught what that lets a stranger allocate.

**Cost.** No request and no byte, since `seen` has a fixed size. Earlier desks read such tips, and order them as before.

**Rerun.** The same story, on real processes, before the sort was made to allocate less.

**Attacked.** Its second reader found three more ways to the same wrong order, each shown by a test in `SendingAgainTest` that failed before its cure.

- Once a colleague had deleted the thread, the late tip was taken for a new start of the numbers, and went last again. The sort now comes before that division (`theOrderOfOneVisitsTipsIsNotDoubtedNorChangedByADeletion`).
- The inbox showed the late tip as the thread's latest. It now follows the thread's order (`theInboxDoesNotShowATipThatArrivedLateAsTheLatest`).
- A reply to "publish" was shown after "stop", so the thread counted as answered. A reply now follows only those tips of its number that arrived before it (`aReplyToATipWithoutAReceiptStaysBeforeTheNextTip`).
