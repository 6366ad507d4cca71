# `delete_mailbox` brought back acknowledged mail

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.aDeletionErasesAParcelWhoseMessagesWereAcknowledgedAtTwoRouters, DropStoriesTest.aDeletionLeavesTheAcksOfALetterThatStays, HostedMailTest.aDeletionThatStallsLeavesTheAcksOfMailThatAnotherRouterStoresMeanwhile
    Found by: a model testing stored mail, at f14d457b, and MailSearchTest, seed 305643

A stream is acknowledged at a second router. Its last parcel stays for a resend in it, whose original is then acknowledged at the first. The mailbox is deleted there and opened anew, and shows that whole parcel.

**Causes.** A spent parcel waits for those before it, and a run never learned that another had erased them. The deletion then erased the notes and keys, which were all that hid it.

**Fix.** Before a spent parcel waits, the hosts are asked about the earlier ones that its reader's listing lacked. And a deletion erases no notes or keys while a letter with a note is stored, and looks for new parcels after listing each page of them. To keep only that note would be worse: without the record that a copy is detached, the note would cover it.
