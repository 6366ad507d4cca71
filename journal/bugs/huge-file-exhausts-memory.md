# A huge file in place of a key, a roster or a configuration exhausted the memory

    Findings: new
    Status: fixed
    Test: HugeFileTest
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

**How it showed.** A file of 3 GiB, read as a host's key or as a roster, gave an `OutOfMemoryError`. The configuration and the bootstrap file were read in the same way.

**Fix.** All four go through `SmallFiles.read`, whose message names the limit: 1 MiB for a key or a configuration, 4 MiB for a bootstrap file, and 16 MiB for a roster.
Files that a program finds in its own folder are still read whole.
