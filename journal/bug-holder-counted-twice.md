# A holder of backups that becomes a guard is counted twice

    Findings: new
    Status: open
    Test: HiddenServerTest

In a small network a router sometimes leaves its peer backups with nine relays, and not ten. It is then slightly less likely to find the network again if it loses its disk while all its contact cards are dead.

**How it showed.** `butReplacesThoseThatDie` found nine holders on two seeds of twenty, and its limit was lowered to six. Of sixty new servers, seven had nine.

**Cause.** `BackupDepositor.holders` joins the guards' links and the extra holders, so one that is both is listed twice. `addExtraHolders` counts that list, and stops early.

**To try next.** Add `.distinct()` after `.map(BackupDepositor::idOf)` in `addExtraHolders`. With that, `aHolderThatBecomesAGuardIsCountedOnce` passes: all of its hundred servers have ten, before and after holders die.
No other test was run with it. Then put the limit of `butReplacesThoseThatDie` back to ten.
