# A router whose Java had been moved exited at its first crowd

    Findings: new
    Status: fixed
    Test: OptimisingCompilerTest.alsoAfterAnUpgradeHasMovedItsJava
    Found by: a model testing bcc6e46f

**How it showed.** The JDK's folder was renamed under a running router, as an upgrade by SDKMAN, Nix or a tarball does. It served on, and exited with an internal error when 600 streams came.

**Cause.** To turn the optimising compiler on, it opened the JVM's library again by its path. Only the first opening, at the start, could fail without harm.

**Cure.** It keeps the first handle. An option or symbol that is missing then is a warning, and the router goes on with the quick compiler. It costs nothing.
