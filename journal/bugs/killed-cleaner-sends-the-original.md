# With `--allow-hidden`, a failed cleaning made `share` send the original

    Status: fixed
    Test: SharedPathsTest.anOptionThatMayHaveBeenGivenForACopySendsNoOriginal
    Found by: a model trying to break the fixes to files, at d288b41b

**How it showed.** The sender had agreed to a ZIP's cleaned copy. At the next run its cleaning process was killed, and the original went, with a photograph's place. No release had this.

**Cause.** [The cure that lets `share` ask](share-does-not-ask-about-a-file.md) gave the option a second meaning, and which one applied depended on how that run's cleaning went.

**Fix.** The option covers an original only of a kind that is never cleaned, where it can have meant nothing else. For any other, only a person at a terminal can agree.

**Cost.** A script cannot send one damaged file as it is, without `--keep-metadata`.
