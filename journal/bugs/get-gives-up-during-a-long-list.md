# `get` gave up at once if the sender paused during a long list

    Status: fixed
    Test: ShareTest.aSenderThatHasBegunItsListIsWaitedFor
    Found by: a model trying to break the fixes to files, at d288b41b

**How it showed.** After 50 s of a list on a slow line, a pause of 20 s ended it with "not running".

**Cause.** Only data counted as hearing from the sender.

**Fix.** A piece of the list counts too, and earns the quarter of an hour.

**Cost.** None.
