# `tip send` runs out of memory with a file of a few megabytes

    Findings: new
    Status: fixed
    Test: LongThreadTest; verify/harness/run newsroom --only full_hosts

T2, T21 and T23 broke at d0ffd619, with seed 82001, and four more stories could not go on. Tips with files of 3 to 60 MB ended in `OutOfMemoryError`, and every `tip` command printed two of the JVM's warnings.

The options that all commands share had been given a young generation of 64 MB, for busy routers. A source's whole heap is 48 MB, so no old generation was left. 788f51f9 gives that size to fast routers alone. No release had the fault.
