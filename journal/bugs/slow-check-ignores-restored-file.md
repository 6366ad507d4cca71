# A mailbox that was found damaged while online stayed offline after a restore

    Findings: new
    Status: fixed
    Test: MailboxesTest.andTheMailboxThenComesOnlineByItself
    Found by: a model testing operators' tools, at f14d457b

Senders failed, and `status` called the sound file damaged, until a reader opened the mailbox.

**Cause.** Only damage that failed the start had the file watched. Damage that a slow check or a read found later did not.

**Fix.** The file is watched after any damage, from its stamp when it was closed. Each name has one timer, however often it fails.

**Cost.** None. A backup that is put in place before the mailbox is offline, against the manual, still needs an `open`.
