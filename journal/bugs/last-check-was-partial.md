# No commit has had every plan of the harness

    Findings: K83, K84
    Status: open
    Test: verify/harness/run
    Found by: a model reviewing the journal, at bac96f4a

The check before `bac96f4a` left out 19 of the router's 22 usual plans, nearly all stories, `audit`, `bridges`, `siege` and the power cuts.

[The check after it](../reviews/last-check-after-bac96f4a.md) ran most of those, and lists the rest. It had four to nine cores, and fixes landed meanwhile, so every plan ran before the last of them.
[The lists of promises](../../verify/promises) mark over 30 rows that no plan checks, among them R73, R74 and T67 to T69.

**To do.** Run every plan on one commit, with cores to spare. This is a gap in the checks, so no test can show it.

**Eight open bugs still have no test that is expected to fail** (K84). Most have been seen only on real processes, and not on every run:
[bridged-messages-time-out](bridged-messages-time-out.md), [collapse-on-full-cores](collapse-on-full-cores.md), [goodput-falls-as-a-surge-begins](goodput-falls-as-a-surge-begins.md), [narrow-line-resets-parallel-downloads](narrow-line-resets-parallel-downloads.md), [seen-once](seen-once.md), [siege-fails-the-honest-user](siege-fails-the-honest-user.md), [starved-relay-answers-builds-late](starved-relay-answers-builds-late.md), [what-no-default-can-guard](what-no-default-can-guard.md).

[The check after 4498513b](../reviews/last-check-after-4498513b.md) was partial too. All plans need about 650 core-minutes, so about half an hour of 32 cores after the last change.
