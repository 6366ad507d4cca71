# When most relays suddenly become 2 s slower, a few messages time out

    Findings: new
    Status: open
    Test: SlowRoutersTest.norDoesALargerStepInTheirDelayFailAny (expected to fail)
    Found by: a model mending the overload breaker, at f14d457b with that cure

**How it shows.** In virtual time, 16 of 24 relays become 1.8 s slower at once, and ten messages follow on new streams. On one seed of eight, the first two failed with `timeout`. At bac96f4a one did, on another seed. With 1.3 s, none failed on either.

**Not traced, and no cure was tried.** A round trip between two of those relays jumps to 3.6 s, and a link that has always been prompt is given up after 2.3 s. So probably many tunnels break, and are slow to rebuild.
