# In a small network, `mail-hosts found` and `status` can find no safe way for minutes

    Findings: new
    Status: open
    Test: verify/harness/run router --nemesis none --hosts --routers 14 --load 0.2 --seconds 1 --delay 20 --seed 93018 (void, in four runs of four); drops two --seed 93017 (breaks R83)
    Found by: a model checking the promises, at c60cfd3d

With all of fourteen relays up, `found` gave up with "There is no safe way to the hosts". In another run `status` refused about 60 times in five minutes, so the operator could not learn that a replaced host may be switched off. 4498513b does the same.
The refusal is explicit, and nothing is lost. But it keeps the harness's plans with hosts from giving a verdict. [The check](../reviews/mail-as-facts-on-real-processes.md) has the runs.

**Cause.** Not traced. [An earlier bug](founding-finds-no-safe-way.md) with this symptom was about lists that were still incomplete. Founding worked in all nine runs with eight relays and all eight cards.

No test in virtual time shows it yet.
