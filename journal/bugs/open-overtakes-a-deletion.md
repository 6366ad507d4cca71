# An open behind a deletion was planned before it

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.anOpenBehindADeletionFindsItDone
    Found by: a model testing the fixes to stored mail, at 95454d0f

`open` with `one_copy`, pipelined behind `delete_mailbox`, was told that the mail is with hosts. It is now planned [after it has waited for the deletion](refused-delete-hides-mail.md), at no cost.
