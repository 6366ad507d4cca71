# With two mail hosts gone for good, the hints went in a circle

    Findings: new
    Status: fixed
    Test: GroupFolderTest.twoHostsThatAreGoneForGoodCanBothBeReplaced
    Found by: a model testing operators' and sources' tools, at f14d457b

**How it showed.** The first replacement could not serve without the second seat, whose replacement was refused until the first served. `accept-loss` needed all three.

**Cause.** Only `--seized` lifted that refusal, and nothing said so. Newsrooms have `--lost` for it.

**Fix.** `mail-hosts replace` has it too, and the refusal names it. It costs nothing.
