# A sleeping router asked its mirror between calls

    Status: fixed
    Test: StrandedRouterIT.itAsksNoMirrorWhileItSleeps
    Found by: a model testing b664abbb

**How it showed.** After one call that found no network, a router with `--use-mirror` went on showing its IP address to the mirror while it slept, and while every relay was up.

**Cause.** Between calls the status is that of the last call, so it still looked stranded.

**Fix.** It counts as stranded only during a call.

**Cost.** None.
