# A mail host whose disk does not answer says that it serves

    Findings: new
    Status: fixed
    Test: MailHostWatchTest
    Found by: a model testing b664abbb

**How it showed.** A host's disk stopped answering. A minute after mail began to fail, its `status` still exited with 0.

**Cause.** The router kept the last health until the next look had ended, and that waits for the disk.

**Cure.** A look that takes ten seconds is trouble, and says so. It costs nothing.
