# Mailboxes under real power loss

*Begun on 2027-01-04, at `3ed5357`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** A receipt from a mailbox promises that the letter is on disk. SIGKILL cannot test that, since the kernel keeps what was
written and not synced.

**The test** is [`powercut/`](../../verify/harness/README.md), on real processes. A `bench` network of 40 routers and two sending routers ran on one
virtual machine. Four mailbox routers ran on another, which four times lost its programs and its unsynced writes, under about 200 letters a
second. For the last two cuts its disk was held to 300 operations a second, so that a sync took longer. Two of the four were the control,
with `fsync` disabled, and met the same cuts.

| | confirmed | unknown at first | stored, but the receipt was lost | confirmed again by key | lost | stored twice |
| --- | --- | --- | --- | --- | --- | --- |
| as shipped | 25,295 | 433 | 36 | 1,251 | **0** | **0** |
| syncing disabled | 22,649 | 239 | 0 | 1,135 | 13,929 | 0 |

The 36 are what `key` is for: each was sent again, confirmed, and not stored again. The control's routers also found their saved peers
truncated after every cut, and carried on without them. No run produced a letter stored twice, so that rule was shown to fire by adding
a forged line to the record.

**Not covered.** The virtual disk never writes half a block, and nobody read or acknowledged letters during the cuts.
