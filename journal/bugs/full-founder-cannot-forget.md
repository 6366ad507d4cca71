# A group's founder could not forget anyone on a full disk

    Status: fixed
    Test: FullDiskTest.aFounderCanForgetSomeoneWhoIsInTheListOfEachText

**Found by** a model that was attacking the cures of b664abbb's bugs, on real processes.

**How it showed.** With 1,500 texts to a group and 640 KiB free, `/forget` ended the chat with `SQLITE_FULL`.

**Cause.** Two cures met. [Taking a person out of old lists](forgotten-contact-stays-in-the-file.md) rewrote the list of each of the founder's texts in one transaction.

**Cure.** That goes in [steps](full-chat-cannot-erase-anything.md) too, and a row says that it is due, so that the next opening finishes it. On a full disk it takes one commit for every four texts.
