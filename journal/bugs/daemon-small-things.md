# Four small faults of the daemon

    Findings: H15
    Status: fixed
    Test: MailStoreTest, MailboxesTest, ConfigDefaultsTest, CrowdedSiteTest

- **A mailbox gave the label `7` back as `"7"`.** Its column is text. A number is now stored as a BLOB of its digits, so older files need no conversion.
- **`--serve` took a mailbox's keys**, since mailboxes load after services start. It now refuses a name that has a mail file.
- **picocli expanded `${x}` in the configuration file.** `ConfigDefaults` escapes it. Turning interpolation off was tried first, and breaks the defaults in the help.
- **One visitor took all of 1,024 descriptors.** Local sockets, and with them byte streams, are now limited to the process's limit less a reserve of up to 1,024.

**Cost.** With 1,024 descriptors, a site has 128 connections at a time. The .deb's unit raises its limit to 32,768.

**Rerun.** The tests, and the review's `small_things` on real processes. No real process was run with 1,024 descriptors.
