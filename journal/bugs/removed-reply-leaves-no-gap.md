# A thread does not show where a removed journalist's reply was

    Findings: new
    Status: fixed
    Test: RemovedJournalistTest

It took a desk that had not fetched a reply before its author was removed.

**How it shows.** Found by a tester of the operator's tools, on real processes. It is what remains of [a recovery's claim](recover-claims-every-message.md).
A source writes, Ada replies, and the source answers. Ben takes over from Ada. `desk recover` names the thread, but the thread itself has the two tips and no mark between them, against T7: `aRecoveredThreadShowsThatAReplyIsMissing`.

**Cause.** A reply whose author is not in the roster is passed over. A gap shows only in the numbers of the letters that a desk has, or by a tombstone.

**Cure.** Anyone who knows a thread's keys can write a reply, so marking all that are passed over would [let the mark be forged](forged-missing-reply.md).
But a removal names the journalist's key, so a desk can verify that the reply is theirs. It marks the last tip that the reply had answered, and still does not show its text, which a thief may have written.
Only that journalist, or the thief, can raise the mark falsely. The sentence beside it now names both causes, so no new stored mark was needed.

It also covers a colleague who was merely away: `soDoesThatOfAColleagueWhoWasAwayButNotForAStrangersReply`.
