# A large mailbox exhausted the heap of a Java reader

    Findings: H4
    Status: fixed
    Test: MailboxIT

**How it showed.** `listen --mailbox` died with `OutOfMemoryError` after 181 of 15,000 messages.

**Cause.** `Client` must read on while it awaits a reply, and the router sent another MiB of mail ahead of each reply to `ack`.

**Fix.** Credit-based flow control. `open` takes `credit`, and `Client` returns it as the application takes messages.
A window that only `ack` opens was rejected: a reader that acknowledges at the end would hang.

**Cost.** One more request, for each MiB. Readers that give no credit are served as before.

**Rerun.** The review's `backlog` on real processes: `listen` read all 15,000 messages.
