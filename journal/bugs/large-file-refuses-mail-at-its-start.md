# A large mailbox with one copy refuses mail until its file has been checked

    Findings: K56
    Status: open
    Test: MailStoreTest.aLargeMailboxTakesMailBeforeItsWholeFileHasBeenRead
    Found by: a model reading the code, at bac96f4a

It can so miss the 45 s of promise 4. Senders are told, and nothing is lost. [The first entry](large-mailbox-starts-late.md) has the figures: reading ahead took a file of 3.7 GB from 76 s to 23 s.

A second file for new mail during the check is the cure that is left. It has not been tried. The test that showed the bug for one copy is back.
