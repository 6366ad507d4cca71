# A refused start in the same process freed the running router's lock

    Findings: new
    Status: fixed
    Test: EmbeddedRouterIT.badChoicesAreRefusedWithTheirCause
    Found by: a model following the guide to embedding, at 602ed1e3

An application started a second router on a folder that its first was using. That was refused, but `hollowmere router` could then start there too, beside the first.

**Cause.** POSIX frees all of a process's locks on a file when any of its descriptors is closed, and the refusal closed its own.

**Cure.** `LockFile` remembers the files that this process holds, and does not open them again.
