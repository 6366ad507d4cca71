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

A source no longer shares the files of a confirmed tip, so two letters share them only after a lost receipt. If such a source sends again in the seconds between a desk's fetch and its tombstone, the files that the journalist has just
deleted still go. The desk then says that no host has them, where it used to say nothing.

It was not run on a real network, and nor was the review's case.
