# A reader that acknowledged late or in batches had its stream fail

    Findings: new
    Status: fixed
    Test: LateReaderTest
    Found by: a model trying to break that cure, at f3d29085

**How it showed.** With an ack for each 1,000th message, 512 timed out and the rest were refused. bac96f4a delivered all 3,000 in 2 s.

**Cause.** A cure for [steady readers](steady-reader-fails-its-stream.md) let a sender have only 512 before its first receipt.

**Fix.** That cure was taken back. The next one gives way to such readers.
