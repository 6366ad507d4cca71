# A reader did not learn why its mailbox had stopped

    Findings: new
    Status: fixed
    Test: MailboxIT, ClientCommandsIT, ClientTest

**How it showed.** Found by the second reader of the cure for [a reused label](mailbox-label-reused.md), on real processes, with one stored message damaged.

- A reader that was a little behind had its connection cut in the middle of a line, with no `stopped`, 3 times of 3. That broke R21.
- `listen --mailbox` said `no_router`, and to check that the router was running, 2 times of 2. That broke R15.

**Cause.** The router queued `stopped` behind the mail, wrote what the socket would take, and closed it. `Client` ignored the event.

**Fix.** The router frees the mailbox at once, and closes the connection when all its output is written. The reader's streams end before `stopped`, which is the last event.
`Client` ends with `MailboxStopped`, which has the router's code and hint. It is no `Refusal`, since a `send` that it fails may have been sent. A request that cannot be written waits for the router's last lines, or a broken pipe would hide the reason.

**Cost.** A reader that never reads keeps its connection and its queue, as it could before the damage.

**Rerun.** On real processes, each slow reader got its whole lines and then `stopped`, and `listen` said `storage` and named the file.

**Attacked.** A second reader damaged the last of 25 messages on real processes. `listen` said `storage`, and slow readers got whole lines and then `stopped`, also one that had shut its side for writing.
If a reader still sends `ack`s, a reset follows `stopped` in place of the end of the file, 3 times of 3. A library that drops its own buffer at a reset, as Python's asyncio does, then loses lines that it had read. Their mail stays stored.
