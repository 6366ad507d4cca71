# An Error on a worker's thread left its caller waiting for good

    Findings: worker-error-loses-the-callback
    Status: fixed
    Test: RouterLoopTest.anErrorOnAWorkerEndsTheLoop
    Found by: a model reading the design, at bac96f4a

**Cause.** `Worker` caught only exceptions. After a `StackOverflowError` or `LinkageError` neither callback came, in a process that looked well. It was shown only in the test.

**Fix.** The error is thrown again on the router's thread, so the process [stops](../decisions/fail-stop.md) and can be restarted. It costs nothing otherwise.
