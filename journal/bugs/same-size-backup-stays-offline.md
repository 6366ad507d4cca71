# A mailbox stayed offline if its backup had the size of the damaged file

    Findings: new
    Status: fixed
    Test: MailboxesTest

**How it showed.** Found by the second reader of the cure for [a half-copied mailbox](half-copied-mailbox-stays-offline.md), on real processes. A router started with a damaged mail file, and a backup was put in its place with `cp` or `mv`.
Until a reader came, the mailbox stayed offline, and `status` advised moving the sound file away. With a backup of another size it came back by itself.

**Cause.** Only the size was watched. A database grows by whole pages and reuses them, so a backup often has the same size.

**Fix.** The inode and the time of the last change are watched too. The time of modification would not do, since `cp -p` keeps it, and so does a failing disk. `orIfTheBackupHasTheSizeAndDateOfTheDamagedFile` failed before.

**Cost.** A damaged file is checked again whenever something changes it. Damage that is found while a mailbox is online still waits for a reader or a restart.

**Rerun.** On real processes, it no longer shows. A file with a damaged message is not changed by the failed opening, and so is not read over and over. It comes back by itself after the guide's command.
