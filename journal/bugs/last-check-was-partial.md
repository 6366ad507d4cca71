# No commit has had every plan of the harness

    Findings: K83, K84
    Status: open
    Test: verify/harness/run
    Found by: a model reviewing the journal, at bac96f4a

[The last check](../reviews/last-check-after-b664abbb.md) ran 62 of the harness's 87 plans and 24 of the reviews' 129 scripts on `025a539f`, and lists the rest. Cures to mail and to streams landed after that commit.
The checks after [bac96f4a](../reviews/last-check-after-bac96f4a.md) and [4498513b](../reviews/last-check-after-4498513b.md) were partial too, and were each spread over several commits.
[The lists of promises](../../verify/promises) mark over 30 rows that no plan checks, among them R73, R74 and T67 to T69.

**To do.** Run every plan on one commit, after the last change. Half an hour of 28 cores is too little: allow an hour for the plans, and half an hour for the scripts. This is a gap in the checks, so no test can show it.

**Some open bugs have no test that is expected to fail** (K84). Most have been seen only on real processes, and not on every run. Among them are
[bridged-messages-time-out](bridged-messages-time-out.md), [collapse-on-full-cores](collapse-on-full-cores.md), [goodput-falls-as-a-surge-begins](goodput-falls-as-a-surge-begins.md), [seen-once](seen-once.md), [siege-fails-the-honest-user](siege-fails-the-honest-user.md) and [starved-relay-answers-builds-late](starved-relay-answers-builds-late.md).
