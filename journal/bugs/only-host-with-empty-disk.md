# A host that began alone was believed with an empty disk

    Findings: new
    Status: fixed
    Test: MigrationTest

**How it showed.** Found by the second reader of [the cure for an only host](only-host-believed.md), on real processes. A newsroom is made with `--hosts 1`, and is given a second host. The first loses its disk while the second is down.
A source was told "None of the newsroom's journalists is ready to receive messages. Try again in a few days". One with a confirmed reply was told that none was found, though there might be more.

**Cause.** That cure made an exception for roster 1, so as not to keep a new newsroom waiting. An empty disk falls back to the roster in its key, which is roster 1.

**Fix.** The exception is gone. Nobody can use a new newsroom before its first `publish` anyway, and that vouches for the host.

**Cost.** Until then, a source is told that the only host cannot tell whether it is up to date, and not that it has no journalist.

**Rerun.** The test, which fails without the cure, and the same case on real processes.

**Attacked.** By a second reader, on real processes. The empty host was not believed, before or after `publish` gave it the newest roster. A roster that dropped the silent host was refused, and the reply was read once that host was back. Nothing was found.
`FakeNewsroom` no longer waits for a new only host to catch up. Only this cure's two tests make one, so no other test is weaker.
