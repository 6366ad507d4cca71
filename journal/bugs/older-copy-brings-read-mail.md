# An older copy of a mail file brought the hosts mail that was read before the first move

    Findings: K9
    Status: fixed
    Test: HostedMailTest.norDoesAnOlderCopyBringWhatWasReadBeforeTheFirstMove
    Found by: a model reading the code, at bac96f4a

**Cause.** Hosts knew [only what had moved](second-move-repeats-mail.md), and the file kept no trace of what it had erased.

**Fix.** A file keeps the count of each writer's last erased parcel, and a move that ends gives those to the hosts. A later move leaves out every parcel up to them. A file that was restored or salvaged gives none, since it may lack unread mail. It costs one row in a commit that is made anyway.

**Limits.** Files of earlier releases have no such counts, and no record of the ack is left anywhere. A page whose move was killed before its fingerprints, with the disk then lost, also comes again from a backup days later: writing the fingerprints first would lose that page instead, and hosts take a request's records one by one. In both cases the mailbox says `restored`.
