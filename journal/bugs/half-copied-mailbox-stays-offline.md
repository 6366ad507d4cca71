# A mailbox that looked at its backup while that was being copied stayed offline

    Findings: new
    Status: fixed
    Test: MailboxesTest

**How it showed.** Found by the second reader of the cure for [a spoilt restore](reader-spoils-a-restore.md), on real processes. A copy into place took 12 s. The mailbox, which looks every 10 s, found half a file, and stopped looking.
Until a reader came, it refused all mail, and `status` advised moving the sound file away.

**Cause.** Damage was taken to be final.

**Fix.** A mailbox that has failed to open is tried again when its file has changed. `evenIfItWasFirstSeenHalfCopied` failed before.

**Cost.** A damaged file is checked twice at a start, and is then looked at every 10 s.

**Rerun.** On real processes, it no longer shows.

**Attacked.** The slow copy passes on real processes. But only the size was watched, so [a backup of the same size](same-size-backup-stays-offline.md) was missed. That is mended.
