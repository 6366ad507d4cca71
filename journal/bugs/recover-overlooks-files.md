# desk recover did not name a thread whose file only the removed desk had

    Findings: new
    Status: fixed
    Test: UnopenedTipTest.aRecoveryNamesATipWhoseFileOnlyTheFormerDeskHas
    Found by: a model testing operators' and sources' tools, at f14d457b

**How it showed.** Ada had a tip without its file, and the hosts had neither. `desk recover` named no thread, so the guide let her destroy the last copy.

**Cause.** The two desks were compared by their letters alone.

**Fix.** A thread is also named if the former desk has more of a letter's files. It costs nothing.
