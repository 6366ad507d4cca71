# `delete_mailbox` can be refused for a reader that has just left

    Findings: new
    Status: fixed
    Test: MailboxesTest.aRequestToDeleteWaitsForAReaderThatIsLeaving
    Found by: `MailboxIT.aMailboxCanBeDeletedOnlyOnceItsMailIsRead`, once, on busy cores

**How it showed.** A program closed its reader's connection, and asked on another to delete the mailbox. It got `in_use`.

**Cause,** by reading. Two sockets have no order, so the router can read the request before the other's end.

**Cure.** If there is a reader, the request is judged a second later.

**What it costs.** A true `in_use` takes that second.
