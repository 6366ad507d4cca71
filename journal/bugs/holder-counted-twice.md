# A holder of backups that became a guard was counted twice

    Findings: new
    Status: fixed
    Test: HiddenServerTest

In a small network a router sometimes left its peer backups with nine relays, and not ten. It was then slightly less likely to find the network again if it lost its disk while all its contact cards were dead.

**How it showed.** Found by the second reader of a changed test. `butReplacesThoseThatDie` found nine holders on two seeds of twenty, and its limit was lowered to six. Of sixty new servers, seven had nine.

**Cause.** `BackupDepositor.holders` joins the guards' links and the extra holders, so one that is both is listed twice. `addExtraHolders` counted that list, and stopped early.

**Fix.** It counts each relay once. `aHolderThatBecomesAGuardIsCountedOnce` shows it on a hundred servers, before and after holders die, and `butReplacesThoseThatDie` asks for ten again.

**Cost.** None: ten holders were always intended. The case is in virtual time, and had no run on real processes.

**Attacked.** On real processes, a second reader saw each of three routers keep to ten or more relays over three restarts. The test is stricter than before. A guard that carried no tunnel was not counted at all, which [added holders](holder-as-far-end.md).
