# After a downgrade a mailbox forgot its newest keys, and showed a message twice

    Findings: new
    Status: fixed
    Test: MailStoreTest

**How it showed.** Found by the second reader of [the cure for damaged keys](mailbox-writes-on-damage.md), which caused it, on real processes, with each of two earlier versions.
A keyed message was stored, read and acknowledged. The earlier program was started, and the message was sent again. The reader got it again.

**Cause.** Keys had a new format, but the file kept its version.

**Fix.** The transaction that stores such a key raises the file's version to 2, which earlier programs refuse. Opening a file does not raise it, so mail can still be read on a full disk. This program does not call a file of a later version damaged.

**Cost.** Such a mailbox is offline after a downgrade. Earlier programs say that it is damaged, and advise moving it away, but leave it as it is.

**Rerun.** Both earlier versions refused the file. After the upgrade no message was doubled.

**Attacked.** On real processes, a mailbox went from `ecfcc2d8` to this program, was killed, and went back and forth again. The earlier program refused the file, and each of five keyed messages was shown once, though all were sent again at each step.
