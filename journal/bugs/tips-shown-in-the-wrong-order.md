# Two confirmed tips are shown in the wrong order

    Findings: new
    Status: fixed
    Test: OneHostTest.aTipFollowsOneThatCouldNotBeReadWhenItsVisitBegan

`T7 out-of-order` broke once, in `verify/harness/run newsroom rounds3 --seconds 100 --seed 71002`. A source's first tip was confirmed at 61 s. Then one host was cut off, one restarted and one lost its disk. The source began a second tip at 84 s, and it was confirmed at 104 s.
A desk that first fetched at 240 s showed the second tip, a reply, and then the first.

Nothing was lost, and both tips were marked `order_unknown`. But T7 says that letters are shown in order, and its rule has never excused that mark. It did not judge this plan until [the checkers were merged](../reviews/one-harness.md).

**Cause.** The first guess was a listing that lacked the first tip. There was no listing at all. No host served when the second command began, so it skipped its reading, and printed none of a reading's warnings.
By the time it sealed, the host that had been cut off was back. The fresh roster was cross-checked, so the tip needed no consent and was confirmed, but it had the number 0 again. The same happened after a reading of one host that lacked the first tip.

**Fix.** A visit remembers the assurance of the reading that its number rests on. If that is less than *confirmed*, and the hosts that give the roster before sealing can show more, it counts the tips again, and then fetches the roster again.
The count shows no replies, so `answers` still says what the source has seen. A calm visit makes no extra request.

**What is left, by design.** A letter carries no time finer than its day. So a tip that a source chooses to send while fewer than two hosts serve, or from a page that stayed open during another visit, can still share a number with an earlier one. A desk then says that their order is unknown.
