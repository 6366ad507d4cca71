# A desk showed a guessed order of tips as though it were known

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** Found by the reader who mended [the order within one visit](unconfirmed-tip-shown-last.md), on real processes, 2 times of 2.
"publish" was only on a host that was away, and its source wrote "stop" on another visit. The thread ended with "publish", and nothing said that this might not be the last word.

**Cause.** The second visit used the number again, and the desk took the order of arrival for the order of writing. [The true order cannot be told without a clock](unseen-tip-shown-last.md).
It is wider than a tie. If the first visit sent two tips, the second of them has the highest number, and went last whenever it arrived. The number may also be an earlier day's.

**Fix.** `UnknownOrder` finds the tips from a number that was used again to the end of that day. The page, the transcript and `desk read` say at each that the order is not known.
A tip's `seen` now also names the last one that its program got a receipt for, so that one visit's tips raise no doubt among themselves.

**Tests.** `theOrderOfTipsFromVisitsThatCouldNotSeeEachOtherIsShownAsUnknown` failed before. `UnknownOrderTest` draws 5,000 threads whose visits see any of the earlier tips, and checks that every tip without the mark is in its true place.

**Cost.** No request and no byte. The mark also appears on later tips of that day whose visit saw everything, and when a source writes again on the day of a thread's deletion, since a desk cannot tell these apart. Earlier desks show no mark.

**Rerun.** The same story, on real processes. Both tips had the mark, and the two threads whose order was known had none.

**Attacked.** A second reader repeated the story on real processes, from a page and the command, and both tips had the mark. The mark needed a number that is used twice, so [a deletion could leave a wrong order without it](wrong-order-after-a-deletion.md).
The changes to `RepeatsTest` and the fuzz target only add an argument.
