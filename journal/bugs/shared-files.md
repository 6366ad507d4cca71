# Two letters that linked to the same files made them unreadable

    Findings: G5
    Status: fixed
    Test: HiddenTipsTest, DeskSafetyTest

The desk downloaded a finished file again for the second letter. If that was interrupted, the partial copy hid the whole one for good. And
the tombstone of a deleted letter's files erased them from the hosts although a later, confirmed letter linked to them.

The desk now never fetches what it has, and erases a partial file that lies beside a whole one. It drops the tombstone of files that a
letter still links to.

That alone was not enough: the later letter may still be waiting on the hosts. So a tombstone of files is sent only after a fetch that read
every host's log to its end. The cost is that, while a host is down, the others keep a deleted thread's files. Its letters, which hold the
keys to them, are erased at once, and the inbox warns until all is gone.

A source no longer shares the files of a confirmed tip, so two letters share them only after a lost receipt.

It was not run on a real network, and nor was the review's case.

**Attacked.** A source who sent again between a desk's fetch and its tombstone was told "Sent", and lost the files (`SendingAgainTest`). A later
visit now takes up files only if every host answers and none has them whole, since only whole files can have had a letter. The cost is a
new upload if a host is down then, or if the program stopped between the last chunk and the letter. 400 seeds of the fault search
now have no shared files. [Two programs at once](two-programs-share-files.md) still could. The cure for that has replaced this rule.

**Attacked.** A later reader only read it. I found no other way for a later visit to take up whole files.
