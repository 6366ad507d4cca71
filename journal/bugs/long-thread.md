# Opening a stranger's long thread ended the desk's program

    Findings: G11
    Status: fixed
    Test: LongThreadTest, DeskSafetyTest

80 letters of 60,000 quotation marks exhausted the heap, since `ThreadPage` rendered a whole thread into one string.

A thread is now shown in pages of about 250,000 characters, chosen from the index (`Contents`). The links to other pages count their unread
letters, and only what was shown is marked as read. Marking, replying, deleting, saving a file and `desk read` also held a whole thread in
memory, and now load one letter at a time. `desk read` also numbered equal file names in quadratic time. The index still takes some hundreds
of bytes for each letter.

It was not run on a real network, and nor was the review's case.

**Attacked.** The heap that ships has since grown from 192 to 448 MB, which weakened the test. It now gives 20 letters a heap of 48 MB, which is
the first ratio, and also requires that the pages were served. It fails without the paging, and takes a quarter of the time.
