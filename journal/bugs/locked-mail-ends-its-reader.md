# A short lock on the mail file ended a reader that was connecting

    Findings: new
    Status: fixed
    Test: MailboxesTest

**How it showed.** Found by the second reader of the cures for [a failed read](mailbox-silent-after-failed-read.md) and [a reused label](mailbox-label-reused.md), on real processes, 7 times of 7. Another program locked the file for 7 or 12 s. The reader's `open` succeeded, it was then stopped with `storage`, and `listen --mailbox` exited. A lock of 2 s did no harm.

**Cause.** The second cure put a query for the stored labels before the first read, and gave up at its first failure. So the case that the first cure was for never reached that cure, whose test attaches a reader without the socket.

**Fix.** The query is tried again each second, for 40 s. Once `open` is answered, a connection that waits for it gets `keepalive`, so that a reader who dies meanwhile does not keep the mailbox.

**Cost.** The reader's requests wait as long as the query. Since each must be answered within 55 s, a lock of over about 45 s still ends a connection that began during it, with `stopped`.

**Rerun.** On real processes, the mail was shown as the lock ended, 7 times of 7. During a lock, a reader that left was replaced within a second, and its successor was still refused the stored label.

**Attacked.** A second reader locked the file on real processes. After 12 s, the reader got its mail and its waiting request was answered. During a lock of 58 s, it got `stopped` at 45 s, and the next reader got all the mail. Nothing was found.
