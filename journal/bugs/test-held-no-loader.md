# Three tests believed that they held a mailbox's loading up

    Findings: K87
    Status: fixed
    Test: MailboxesTest

`norTheReaderThatCameBeforeIt` failed once in CI, with `in_use`. The router was right: the mailbox had loaded while a later reader was still connected, and the newest goes first.

**Cause.** The tests held a lock that SQLite's driver takes only for the first file that a process opens. So they held nothing, and passed while loading was slower than six requests.

**A wrong guess** was that the router had not yet noticed a closed connection.

**Cure.** The driver is made to take the lock again, and the tests fail unless a thread has really waited for it.

**Checked again at bac96f4a.** A later list took this failure for unexplained, and guessed that the router might not yet have read the later reader's end. It does: `hasInputEnded` reads ahead. The test passed 240 times in a row on full cores.
