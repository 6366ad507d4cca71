# A failed message can appear late if the hosts could not take a closing

    Findings: K38
    Status: not a bug
    Test: HostedMailTest.aFailedMessageThatOneHostHadInTimeComesWhenThatIsBackAndIsAcknowledgedForGood
    Found by: a model reading the code, at bac96f4a

A killed run leaves a parcel on one host, which is cut off. A reader finds the mailbox empty while the two others can write nothing. When the first is back, the message is shown, past its 60 s. Its sender was told `unknown`, and nothing is lost.

**Why it stays.** Hosts that are only full do take closings: they refuse new mail 4 MiB earlier, and pins 1 MiB earlier. This needs two disks that something else has filled, or a revoked token past its slack. Nothing can then record the absence, and the hosts hold the same as if no reader had come, when the message must be shown.
The reader could be kept waiting, but an empty mailbox is silent too, and `open` must succeed so that full hosts can be emptied.

The same follows past 16,384 runs or hours of unread mail, which one closing cannot list. Closings in several records would cure that, and were not built.
A parcel that bac96f4a wrote again as *kept* at one host outranks its void. That release may have erased its resend, so to make it void could lose mail.

**A second model reading it, at eb417c2d,** narrowed it. A reader's router gave up at the first refusal, and now tries every 20 s (`MailboxStoriesTest.aClosingThatWasRefusedIsWrittenOnceThereIsRoom`). What is left needs the reader to leave, or the first host to return, before there is room.
It agrees that no fix is left for that. It looked for one that needs no write: on the host's return, the two others lack the parcel, and no signed list has it, which proves that it had no receipt.
But a host cannot tell that from having lost it with an old disk, and must then copy it. Three holders are what confirmed mail looks like, so to hide it then would lose mail.

**Closed by a change of the contract**, in [mail as facts](../decisions/mail-as-facts.md). There are no closings. An `unknown` message that one host had in time may be shown later, as at a drop, and docs/promises.md says so. Its sender was never told that it had not arrived, so promise 1 holds as the brief words it.
The tests of closings now expect such a message once, and never after its ack.
