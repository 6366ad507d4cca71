# A message got no outcome if its mailbox's `open` failed

    Findings: new
    Status: fixed
    Test: LabelledStreamsTest

**How it showed.** Found by a tester of the router's promises, on real processes. With the line down, a `send` behind a mailbox's `open` was accepted. The `open` got `not_ready` at 55 s, and the message never got an outcome. That broke promise 1.

**Cause.** A failed `open` aborts the connection's streams and detaches it from the mailbox. The core reports the failures later in that turn, when the mailbox has no reader to tell.

**Fix.** `LabelledStreams.abortAll` reports each accepted message that has no outcome, and then `closed`, and ignores what the core says afterwards. It no longer depends on the order of deferred tasks.

**Cost.** Such a message is always `unknown`, with the reason `not_ready`, even where the core could have said `not_delivered`.

**Rerun.** The tester's script: every message got its outcome.

**Attacked.** A second reader reran it: each of four messages got one `failed`, and then `closed`. By reading, no outcome can come twice. Nothing was found.
