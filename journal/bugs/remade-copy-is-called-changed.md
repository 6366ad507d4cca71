# A cleaning that failed was reported as a changed file

    Status: fixed
    Test: CopyBudgetTest.aCleaningThatFailsIsNotBlamedOnTheFile
    Found by: a model trying to break the fixes to files, at d288b41b

**How it showed.** The process that cleaned a picture a second time was killed, and `share` said that the file had changed.

**Cause.** Any missing copy counted as a change.

**Fix.** It says so only if the original's checksums differ. The share still ends, and goes on with the same link when it is run again.

**Cost.** None.
