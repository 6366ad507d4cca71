# A mailbox that started empty in place of a lost file did not tell its reader

    Findings: new
    Status: fixed
    Test: MailboxesTest, MailboxIT

**How it showed.** Found by reading what is left of [the mailbox's one copy](mailbox-one-copy.md). A missing mail file was reported in the log and in `status`, until somebody opened the mailbox. But a reader does that at every connection.
The mailbox then started empty, the warning left `status`, and the reader got no event. Only `unbroken_since` changed, which neither `Client` nor `listen` shows.

**Cause.** Opening was taken for the operator's consent, and a new file never counted as restored.

**Fix.** If the mark beside the keys says that there was a file, a witness is left before the new one is made, so it counts as the oldest of [copies](rollback-unnoticed.md): the reader gets `restored`, and `status` warns, for 7 days. A crash in between erases no evidence.
The tests are `aLostMailFileIsStillReportedOnceTheMailboxHasStartedEmpty` and `soIsTheReaderOfOneThatStartsEmptyInPlaceOfALostFile`, on real processes.

**Cost.** An operator who starts empty on purpose has the warning too.

**Attacked.** By its author: a `delete_mailbox` that a crash interrupted raises no alarm, which is a test.
