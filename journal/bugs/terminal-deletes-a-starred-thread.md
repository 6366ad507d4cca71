# `desk delete` erased a starred thread without a word

    Status: fixed
    Test: DeletionTest.aStarredThreadGoesOnlyIfThatIsMeant

**Found by** a model testing b664abbb, on real processes.

**How it showed.** `desk list` showed neither stars nor names, and `desk delete` erased a starred thread everywhere. The page asks first, or leaves it out.

**Cause.** The guard stood on the page's path alone.

**Cure.** The desk refuses a starred thread on every path, unless it is told that this is meant, as `desk delete --starred` does. `desk list` shows stars and names.

**What it costs.** A script that deletes starred threads needs the option.
