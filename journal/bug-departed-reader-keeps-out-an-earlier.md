# A reader of a loading mailbox gets `in_use` if a later one came and left

    Findings: new
    Status: open
    Test: MailboxesTest

**How it shows.** Found by the second reader of [the loader's cures](bug-small-mailbox-waits-for-large.md), on real processes. A reader waits while its mailbox is checked. A second asks for the same mailbox, and leaves.
The first is then told that another application has the name open, which is untrue: two runs of two, and not without the second reader. No mail is touched, and the name is free again as soon as the second's end is seen. `norTheReaderThatCameBeforeIt` is expected to fail.

**Cause.** A connection is not read while it waits, so its end is not seen, and the newest request gets the mailbox. When the oldest got it, a reader that was restarted during the check was refused. That is likelier, so the rule stays.

**Not built.** A `keepalive` would show who has left, but would come before the reply to `open`, which a simple client takes the first line for. Reading the connection while it waits would end one that has only half-closed, before it hears why its `open` failed.
