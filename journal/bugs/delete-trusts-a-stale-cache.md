# `delete_mailbox` succeeded though another router had stored mail

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.aDeletionFindsWhatAnUnnoticedRouterHasStored
    Found by: a model testing stored mail, at ca6302b1

The mail stayed at the hosts, but its owner had been told that there was none.

**Cause.** The deletion read the run's cache, which only a new reader or a noticed twin cleared.

**Fix.** It lists the hosts anew, and also counts letters that wait behind a missing one. The search's model checks each deletion. It costs two listings.
