# `--new-link` spared a share of b664abbb that had named its files otherwise

    Status: fixed
    Test: ShareTest.aShareThatListsNoSourcesKeepsItsLinkUntilItIsGivenUp
    Found by: a model trying to break the fixes to files, at d288b41b

**How it showed.** With a newer share of the same files, the command succeeded, and the older link still worked.

**Cause.** Such a share has no list of its files.

**Fix.** A share without a list is given up by any `--new-link`.

**Cost.** It may have been a share of other files, which then needs a new link.
