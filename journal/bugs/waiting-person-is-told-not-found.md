# A person who waits is told `not_found` of an online address

    Status: open
    Test: FalseDenialTest.norIsAPersonWhoWaitsToldSoWhileRenewalsAreLost (expected to fail)
    Found by: a model that read the change

[Lookups without verdicts](../decisions/silence-proves-nothing.md) brought this in, and it weakens R36. `ping`, `lookup`, `get`, SOCKS and SAM say `not_found` after 9 s without a record, where they said `timeout` if floodfills had lately had one or were unsure.
With such callers, and the trouble left in place, seven of `FalseDenialTest`'s twelve cases get `not_found`. Four of those passed at b664abbb. The checker judges no such caller.
