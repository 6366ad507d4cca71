# The test of the pages crashed now and then, at 55 seconds

    Findings: new
    Status: fixed
    Test: PagesIT

**How it showed.** `aWholeConversation` failed once on a busy machine. Its script ended with a segmentation fault, in the middle of printing where it was.

**Cause.** Python's `faulthandler` timer reads the running thread's frames without the interpreter's lock. The script asked for that every 55 s, only as a help if it should hang. The fault is the test's own.

**Fix.** An ordinary thread prints the same. No limit or check has changed. The crash was seen once, and there is no test that provokes it.
