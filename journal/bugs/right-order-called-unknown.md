# A desk says that the order of replies is unknown after the source has deleted one

    Findings: new
    Status: fixed
    Test: ReplyOrderTest

**How it showed.** In a browser, with no fault. A source deletes a reply and writes again, a colleague who never had that reply answers, and then its author does.
The author's desk marked all three replies with "the order is not known", though it was right. The guide tells sources to delete each reply, so this was the usual case.

**Cause.** Nothing told the colleague's desk that the number 0 had been used, so it used it again, and a number that is used twice means that two desks could not see each other.

**Cure.** A letter's delete token holds its number, encrypted for those who have the key of its box. The tombstone shows the token, so a desk numbers its reply past the deleted ones: `aReplyIsNumberedPastOneThatWasDeletedBeforeItsDeskHadIt`.

**Options that lost.**

- To count the tombstones. The count is not the number once an earlier one has expired, or when two replies had the same.
- A number in the item's header. Hosts would learn how long each conversation is, and every stored format would change.
- To follow only tombstones whose numbers are consecutive, against a removed journalist who forges a high one. It fails after an expiry, as counting does. The number has 16 bits instead, so a forgery costs a gap and cannot use up the numbers.
