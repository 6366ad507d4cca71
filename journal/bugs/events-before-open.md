# Events came before the reply to `open`

    Findings: new
    Status: fixed
    Test: PendingOpenTest

**How it showed.** Found by a tester of the connectors, on real processes. With `send` pipelined behind `open` and the router cut off, `failed` and `closed` came at 52 s, and the reply to `open` at 55 s. That broke R12.

**Cause.** Only `message` and `published` waited for the reply.

**Fix.** The connection's `OutputQueue` holds back events from the `open` until its reply. They count against its budget for replies. Other replies pass them.

**Cost.** A `delivered` can wait for the address to be published. That is at most 55 s from the `open`, and so within the message's 60 s.

**Rerun.** The tester's script: the reply came first on all three connections.

**Attacked.** A second reader reran it, with the same result. By reading, no `message` can pass the events that wait, since the first one answers the `open`. Only `keepalive` can precede the reply, and it is no event of the destination. Nothing was found.
