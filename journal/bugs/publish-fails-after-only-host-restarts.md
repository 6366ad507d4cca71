# `publish` failed just after an only host had restarted, and advised `--abandon`

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by the second reader of [the cure for an only host](only-host-believed.md), on real processes. The operator restarts the host and runs `publish`, as the guide says. It failed after a minute with "Start the other hosts", and the newsroom stayed closed.
For its first 100 s the host's `status` did not ask for `publish`, and `init --hosts 1` did not say what a restart would need.

**Cause.** Such a host refuses readers for 90 s, and `publish` gave up after 60 s.

**Fix.** `publish` waits twice as long while a host says that it is catching up. The host asks for it from its start, and each command that shows a roster of one host says so too.

**Cost.** A `publish` that finds such a host, and cannot succeed, fails a minute later.

**Rerun.** The test, which fails without the cure. On real processes, a `publish` that began 12 s after the restart succeeded at 94 s.

**Attacked.** By a second reader, on real processes. It still failed after a minute, and advised `--abandon`, if a host that had been removed was running: that one answers. With that host off it succeeded.
`publish` now waits the longer time while any host says that it is catching up (`alsoWhileAHostThatWasRemovedStillAnswers`, which fails without that). The case then passed on real processes.
