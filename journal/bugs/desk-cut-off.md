# A desk was cut off for good from new hosts or new routers

    Findings: G6, B3, J4
    Status: fixed
    Test: HiddenTipsTest, DeskRecoveryTest, JoinOptionsTest

A desk asked only the hosts of its stored roster. If all were replaced while it was closed, it said "look for a newer invitation", and no
command took one.

The desk's commands now take `--invitation`, with the same root key. It is stored, and each check asks its hosts for the roster until they
have answered. An invitation is not signed, so only that roster changes anything, and a forged one cannot lead a desk away. Until its hosts
answer, or another is given, each check waits for them first. The review's test gained the step in which the journalist gives it.

`desk init` also copied the package's list of routers into the profile, so a newer list was ignored. The profile now keeps cards only if
`--bootstrap` named them, and the package's list is read at each start.

The review's cases were run again on real processes, and passed, but that for hosts checks only that the option exists. The fault search now
replaces every host, and fails on 12 of 200 seeds without the cure.

**Attacked.** By reading: a forged or an old invitation cannot lower the stored roster. One whose hosts are all gone delays every check by up to a minute
until another is given, which is the cost named above.
