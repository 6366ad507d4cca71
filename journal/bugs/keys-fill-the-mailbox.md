# An empty mailbox refused all mail, because old keys filled its quota

    Findings: new
    Status: fixed
    Test: MailStoreTest

**How it showed.** Found by a tester of the core, on real processes. With `--mail-quota-mib 1`, one sender sent 20,400 one-byte messages with keys, and the reader acknowledged all. The empty mailbox then refused everybody for 8 days, and its warning said to read its mail.

**Cause.** The quota counted every page in use, including those of the keys, which only age deletes.

**Fix.** Keys have a quota of their own. When it is used up, only a message with a new key is refused, and the warning says so. The keys' pages are measured at opening and at the hourly sweep, and estimated in between. Files that keys have already filled take mail again at once. [One sender could still use up the keys' quota](keys-shut-out-keyed-mail.md).

**Cost.** The file can grow to about twice the quota. The default holds 33 million keys, where an otherwise empty mailbox held 42 million. No format changes.

**Attacked.** The first case was rerun on real processes, and held. A file near both quotas [started too late](large-mailbox-starts-late.md). With 33 million keys, measuring them holds the disk's thread for 1.6 s each hour, beside the sweep's 1.9 s (real, in the page cache). The counting across batches, retractions and restarts was only read.
