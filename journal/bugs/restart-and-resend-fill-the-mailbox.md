# After a restart, a resend of unread mail filled the mailbox

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.norAfterARestart
    Found by: a model testing the fixes to stored mail, at 62b6ba62

[The first fix](resend-fills-the-mailbox.md) knew only the keys of this run's parcels. It now also takes those of each parcel that a later one names as its previous.
