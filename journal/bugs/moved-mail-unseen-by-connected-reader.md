# A connected reader that does not publish is not shown old mail that another router moves

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.alsoIfThatMailIsOldAndHasMoved
    Found by: a model testing the fixes to stored mail, at aad158ec

Its next connection is shown that mail.

**Cause.** [Its regular look](unpublished-reader-never-sees-mail.md) covers only the last hour's epochs, and moved parcels keep their old positions.

**Not tried.** That look could also notice a new record of a move, and then list all again.

**Fixed** by [mail as facts](../decisions/mail-as-facts.md). A reader follows the hosts' logs, which have a record whatever its age, and scans again when it meets a move's mark.
