# Three tests believed that they held a mailbox's loading up

    Status: fixed
    Test: MailboxesTest

`norTheReaderThatCameBeforeIt` failed once in CI, with `in_use`. The router was right: the mailbox had loaded while a later reader was still connected, and the newest goes first.

**Cause.** The tests held a lock that SQLite's driver takes only for the first file that a process opens. So they held nothing, and passed while loading was slower than six requests.

**A wrong guess** was that the router had not yet noticed a closed connection.

**Cure.** The driver is made to take the lock again, and the tests fail unless a thread has really waited for it.
