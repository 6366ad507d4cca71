# An application that died under back-pressure kept its name

    Findings: new
    Status: fixed
    Test: ApiConnectionTest

**How it showed.** Found by a tester of the router's promises, on real processes. An application wrote 20 MiB to a peer that did not acknowledge, and was killed. Its successor got `in_use` for 49 s. That broke R15.

**Cause.** The end of a connection lies behind its unread requests, and Java's selector reports no hang-up on a channel that waits for nothing. So it was seen only at the next write.

**Fix.** A connection that is not read and has no output gets a `keepalive` event every 250 ms, whose write fails once the application has gone. None is sent during the short wait for an `open`'s keys.

**Cost.** A new event, which clients were already told to ignore. The name is free after up to 250 ms, and not at once.

**Rerun.** The tester's script: the name was free at the first try, after half a second.

**Attacked.** A second reader reran it, and the name was free within a second. By reading, `Client`, the commands, the guides' programs, the lab, the audit and the drivers for sieges and power cuts all ignore `keepalive`. The promise checker would take one for an event before the reply to `open`, but its load waits for that reply before it sends.
`Wire` passes over the event in every test, which loses nothing that is promised. It now also comes while [an answered `open` waits for its mailbox's disk](locked-mail-ends-its-reader.md).
