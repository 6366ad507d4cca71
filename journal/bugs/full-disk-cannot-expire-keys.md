# A mailbox that had once filled its disk refused all mail when its keys expired

    Findings: new
    Status: fixed
    Test: MailStoreTest

**How it showed.** Found by a tester of the core, on real processes. A mailbox took 45,000 keys on a disk of 24 MiB, filled it with mail, and was emptied. Eight days later every message got `peer_full`, also after a restart, against R26.

**Cause.** The file never shrinks, so 1.5 MiB stayed free. Old keys were deleted in one transaction, whose journal did not fit, since they lie on every page. That failure ended each batch before its messages were looked at.

**Fix.** If that transaction fails, keys are deleted by ranges of 2,048. If that fails too, mail is stored all the same. `keysExpireOnADiskWithLittleRoomForAJournal` and `mailIsStoredEvenIfKeysCannotExpire` failed before; a trigger stands in for the full disk.

**Rerun.** The tester's script now passes on a real full disk.

**Cost.** On such a disk the hourly sweep has one sync for each range with an old key.

**Attacked.** Going on after a failed sweep let [an expired key swallow a new message](expired-key-swallows-mail.md), on real processes. That is mended. The ranges were only read.
