# When most relays suddenly become 2 s slower, a few messages time out

    Findings: new
    Status: open
    Test: SlowRoutersTest.norDoesALargerStepInTheirDelayFailAny (expected to fail)
    Found by: a model mending the overload breaker, at f14d457b with that cure

**How it shows.** In virtual time, 16 of 24 relays become 1.8 s slower at once, and ten messages follow on new streams. On one seed of eight, the first two failed with `timeout`. At bac96f4a one did, on another seed. With 1.3 s, none failed on either.

Since [records are only at keepers](../decisions/records-or-addresses.md), no step from 1.8 to 2.6 s shows it on the test's own seed. That is chance: on 12 of 28 seeds one of those five steps does. So if `norDoesAStepOfAboutTwoSeconds` fails after a change that moves the draws, it is this bug.

**No cure was tried.** A round trip between two of those relays jumps to 3.6 s, and a link that has always been prompt is given up after 2.3 s. So probably many tunnels break, and are slow to rebuild.

**Traced,** with a step of 2.2 s. Both ends lose their tunnels within seconds. The sender has new ones after 10 s, and the receiver's come from 15 s on. A lookup then finds the old leases, and the next answers only after 42 s.
The first message was accepted at the very moment of the step, so no admission could have refused it. The cure lies in the links' first timeouts.
