# Two tests wanted `not_found` from a network that was too young to say it

    Findings: new
    Status: fixed
    Test: RealClientsIT, ApplicationSocketIT

**How it showed.** In one whole check of four, on ten cores, `curlIsToldWhyAConnectionFailed` got SOCKS's timeout after 52 s, and not its "host unreachable", for an address that had never been used. The run's routers left no logs.

**Cause.** The tests were wrong, and the answer was true. Since [A4's cure](false-not-found.md) nobody denies an address for 45 s after its floodfills have changed, and a new testnet promotes most of its routers.
With 16 real routers on one core, the first `not_found` came 48, 53 and 62 s after `testnet up` had returned. In 25 simulated networks, all lookups were denied from an age of 56 to 89 s. The test is the second of its class, and had 52 s.
That this is what happened in the failed run is inferred.

**A wrong guess** was that too many of the address's replicas were possible guards, which a reader may not ask. Those are not replicas in a small table, and no simulated lookup timed out once its network had settled.

**Fix.** Both tests first wait, for at most three minutes, until a lookup is denied. They then require what they did. They no longer require a denial in a network's first minute or so, which nothing promises. The router is unchanged.

**Second reader.** Both tests are as strict as before about everything that is promised. This was judged by reading.
Their assertions are unchanged and are made once, so SOCKS must still say "host unreachable", and the message must still fail as `not_delivered` with `not_found`. The wait uses a destination of its own on the same router, and each destination has its own cache of denials, so the test still makes a first lookup. It fails if the address is found, or is never denied.
What is no longer required is a denial from a young network. R36 and R54 ask that a denial be true, and set no time for one. The wait passes over any other refusal, and the outcome of a message to an absent address in a network's first minute is no longer seen here; R1 and R2 have tests of their own.
