# The author of a reply did not keep its files, and was told that the hosts had them

    Findings: new
    Status: fixed
    Test: DeskSafetyTest

**How it showed.** Found by a tester of the clients, on real processes. A source deleted a reply before its author's next check. The author's desk had no copy of its file, and said when the hosts would erase it, against T16.

**Cause.** A desk got its own files by downloading them at a later check. Files with a tombstone raise no warning, and so they got no mark either. The same was true of a tip's files that a colleague had deleted.

**Fix.** Once the letter is kept, the desk encrypts its files again into its own store. That needs no host, so no deletion can come first. Files whose tombstone has been seen are marked, and the thread says that no host has them.
If the disk is nearly full, or the page is left too soon, the next check downloads them as before.

**What would not have done.** Storing the chunks during the upload: until the letter links to them, any check erases them as strays.

**Cost.** A reply's files are read once more before it is reported as sent. They are no longer downloaded.

**Rerun.** The tester's case, on real processes.

**Attacked.** On real processes, the tester's case held, and a file of 6 MB that was sent from the page was on the desk as soon as its receipt was shown.
A kill, a full disk, and a download or a deletion during the copy were only read. Nothing was found.
