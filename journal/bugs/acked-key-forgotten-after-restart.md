# The key of an acknowledged message was forgotten while its letter had others left

    Findings: new
    Status: fixed
    Test: MailSearchTest
    Found by: a model testing stored mail, at bac96f4a

After a restart, a resend to the mailbox's address was shown as new.

**Cause.** Keys were written only when a whole parcel was erased.

**Fix.** They are written with the note, in the same request. A note that bac96f4a wrote has none, so this can still happen to such a letter until a reader has met it.
