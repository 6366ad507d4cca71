# A desk restored from a backup made before its first check was not warned of lost mail

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** Found by the newsroom's fault search, in seed 11100744. A desk is backed up, checks for the first time, and is restored. Both hosts then lose their disks, with a reply that was sealed to it. Its colleagues were warned, and it was not.

**Cause.** A desk with no [checkpoint](epoch.md) took one at once, supposing that it had published no prekey, and so had no mail yet. The copy that was lost had published some.

**Fix.** A desk with no checkpoint warns until its first complete fetch, if it comes from a backup or the hosts have a prekey in its name. A backup is known by its lack of a generation, which a new desk now stores at once.
The tests are `aBackupFromBeforeTheFirstCheckDoesNotHideALoss` and `norDoesACopyOfTheFolderFromThen`.

**What would not do.** Looking for the prekey alone, since the hosts can lose that with the mail. So a plain copy of the folder [still misses some losses](loss-with-no-earlier-checkpoint.md).

**Cost.** Such a desk says that it cannot confirm that the hosts have kept their mail, at each check until one is complete, even if nothing has happened to them: it knows no run to compare with. So does a desk whose checkpoint was damaged, and one that an earlier program made and never used.

**Rerun.** The seed passes, with the warning at the check that lacked it.

**Attacked.** By a second reader, on real processes. After both disks were lost, the restored desk warned once. With one host down and nothing lost, it warned at every check until that host was back; this file had said once.
A new desk whose first check came while a host was down did not warn, nor did one from a later backup.
