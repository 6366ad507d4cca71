# A tip that a later visit could not see can be shown after that visit's tip

    Findings: new
    Status: fixed
    Test: SendingAgainTest

If a tip is only on a host that is away, and its source writes again on another visit that day, a desk may show "publish" after "stop", against T7. [It now says at both that their order is not known](guessed-order-shown-as-known.md).
Nothing is lost, and the source has been told that only one host, or none, confirmed the first. A source who takes something back should say what it was.

**How it showed.** Found by the reader who mended [its sibling within one visit](unconfirmed-tip-shown-last.md), on real processes, 2 times of 2. `soDoesATipThatALaterVisitCouldNotSee` shows it.

**Cause.** A source keeps nothing but the phrase, so the second visit knows nothing of the first tip. Letters have no time finer than the day, since that could be matched with a network's logs.

**The mark can be missing.** After a deletion the two tips need not share a number. [That is marked too](wrong-order-after-a-deletion.md), unless the tip with the higher number is from an earlier program, or its `seen` would have had more than 127 entries.

**If both visits may send, only a clock could tell the true order.** Let one visit reach only host 1, and another only host 2. Whichever comes first, each sends the same requests, gets the same answers, and has heard from one host of two. Each host stores its own tip first, and copies the other later.
So nothing that a source or a host holds differs between the two histories, except a time within the day. A desk can get the tips in either order in both.

**A second reader does not agree that no fix is possible.** The two histories are indeed alike, for sources and hosts as they are. But the argument assumes that the second visit sends although it could not read every host.
A tip with a receipt is on at least one host, so a visit that must read all of them would see it, as in any quorum system whose reads and writes overlap. That costs time and not a right answer, which the promises allow. Only a tip with no receipt, still on its way, could then be passed.
The price is high: while one host is away or hostile, a returning source could not write at all, not even "stop". So this was a choice, and the bug stayed open. The last option below is also only untried, and not impossible.

**That was then tried, and not kept.** A visit whose reading was incomplete read again before it sent, and refused if a host was still missing. Nothing can then be shown out of order in the test, since nothing is sent.
Of seven other tests that write while a host is away, all failed: an upload could not be resumed, and a last word could not be sent. A "stop" that never arrives is worse than one whose place is marked as unknown.

**Options that lost.**

- A mark on a tip whose visit missed a host, or the order of a host's log. Neither orders the case above, and a host can lie about its log.
- A time with a secret offset for each source. A desk would still learn the intervals, which can be matched with logs.
- A time under order-revealing encryption, such as Lewi and Wu's. A desk alone would learn only the order, but the phrase would open the time of each tip that it has. It was not built.

**Cure.** On [the store](../decisions/newsroom-clients-on-the-store.md), reads and writes overlap: a confirmed tip is on two of three hosts, and a visit reads two. So a visit sees every confirmed tip, and can still write while one host is away, which is what the attempt above lost.
`soDoesATipThatALaterVisitCouldNotSee` tells the same story with three hosts, and passes. A tip is also numbered past deleted ones, so the mark is no longer missing after a deletion.

**What remains** is a tip that was never confirmed, or a visit that reads a host which is catching up. The source is told of both, and the desk marks the order as unknown:
`theOrderOfTipsFromVisitsThatCouldNotSeeEachOtherIsShownAsUnknown`. By the argument above, only a fine clock could place those.
