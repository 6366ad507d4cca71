# Replacing a keeper lowered the threshold

    Status: fixed
    Test: NetworkCommandIT.newKeepersNeverLowerTheThresholdUnasked
    Found by: a model testing b664abbb

**How it showed.** Four of five had to sign. After `draft --after … --keeper …`, three could.

**Cause.** With `--keeper`, the default was a majority, and not what the last edition had.

**Fix.** The default is the larger of the two, and the draft is refused if too few keepers are left for that. `draft` and `sign` show the former threshold.

**Cost.** None.
