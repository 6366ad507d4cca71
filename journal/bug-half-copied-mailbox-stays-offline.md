# A mailbox that looked at its backup while that was being copied stayed offline

    Findings: new
    Status: fixed
    Test: MailboxesTest

**How it showed.** Found by the second reader of the cure for [a spoilt restore](bug-reader-spoils-a-restore.md), on real processes. A copy into place took 12 s. The mailbox, which looks every 10 s, found half a file, and stopped looking.
Until a reader came, it refused all mail, and `status` advised moving the sound file away.

**Cause.** Damage was taken to be final.

**Fix.** A mailbox that has failed to open is tried again when the size of its file differs. `evenIfItWasFirstSeenHalfCopied` failed before.

**Cost.** A damaged file is checked twice at a start, and its size is then read every 10 s.

**Rerun.** On real processes, it no longer shows.
