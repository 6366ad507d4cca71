# Setting a wrong clock ended a mailbox's warning that it had been restored

    Findings: new
    Status: fixed
    Test: RollbackTest

**How it showed.** Suspected by reading, and then shown by a developer's unit test, but not on real processes. A mailbox is restored on a machine whose clock is far behind, as on one that starts in 1970. Once the clock is set, `status` and the `restored` event say nothing more. Only `unbroken_since` still shows it.

**Cause.** The warning's 7 days were counted from the machine's time at the restore.

**Fix.** The first mail after a restore notes the network's time, and the warning lasts until 7 days after both times. `theWarningOfARestoreOutlastsTheSettingOfAClockThatWasFarBehind` fails without the cure.

**Cost.** A mailbox that gets no mail goes on warning, and one that an earlier version found restored warns for another week. The time is kept in the column `restored`, where earlier versions read it as true.

**Attacked** by a second reader, who only read the change and its tests. Nothing was found.
