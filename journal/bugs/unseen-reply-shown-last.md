# A reply that a desk could not fetch can be shown after that desk's reply

    Findings: new
    Status: fixed
    Test: ReplyOrderTest

If a desk cannot fetch a colleague's replies before it sends its own, it uses a number again, and the replies of that day may be shown in a wrong order, against T7. It cannot fetch them while their hosts are away, nor once the source has deleted them.
[Readers are told that the order is unknown](newest-reply-shown-first.md) if they have both replies of that number. A source who has deleted the first is not, nor is a desk that never had it. Nothing is lost.

**How it showed.** Found by the author of that cure, in trying to break it. `soIsASourceWhoHasDeletedTheFirstReplyOfThatNumber` shows it.

**Cause.** As for [tips](unseen-tip-shown-last.md): letters have no time finer than the day, and a reply does not name those that its author saw.

**What has not been tried.** A reply could name the one before it, as a tip does, which changes its format. Or a desk could refuse to reply unless it has read every host, so that nobody could be warned of anything while one host is down.

**Cure.** On [the store](../decisions/newsroom-clients-on-the-store.md), a desk reads two of three hosts before it replies, and so has every confirmed reply: `aReplyFollowsOneThatWasConfirmedByAHostThatIsNowAway`.
[A tombstone shows its reply's number](right-order-called-unknown.md), so a desk numbers past a deleted reply, and a source who has deleted the first of two with one number is told that the order is unknown.

**What remains.** Two replies that are written at the same moment, or after a fetch has failed, still share a number. Sources, and desks that have both, are told. A desk that never had the first is told only that a reply is missing.
