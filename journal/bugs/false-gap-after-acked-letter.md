# A letter that stayed only for a repeat leaves a false `gap` when it expires

    Findings: new
    Status: fixed
    Test: DropStoriesTest.noGapFollowsALetterThatStayedOnlyForARepeat
    Found by: a model testing stored mail, at f14d457b

A letter has the resend of an unread message, and others that are acknowledged. It stays for the resend, and expires. The next letter of its stream then has `gap`, though the reader has had all that it could be shown there.

**Cause.** Only a letter's erasure says that it was read.

**Not built.** Its note says so too, but the notes' floor passes that within an hour of the expiry. To keep it for as long as a successor may wait would hold back the floor of all notes by 31 days more.

**Fixed** by [mail as facts](../decisions/mail-as-facts.md). The ack is a record that outlives its letter, so the successor follows on.
