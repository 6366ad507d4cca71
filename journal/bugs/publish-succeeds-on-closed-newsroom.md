# publish said that two empty hosts were catching up, which they never could

    Findings: new
    Status: fixed
    Test: RegressionStoriesTest.publishingSaysThatTwoEmptyDisksHaveClosedTheNewsroomThoughTheThirdServes
    Found by: a model testing operators' and sources' tools, at f14d457b

**How it showed.** Two hosts came back with empty disks while the third ran on. `publish` succeeded each time, and never named `--accept-loss`.

**Cause.** It noticed a closed newsroom only if no host could vouch for the roster.

**Fix.** With two empty disks it publishes, and then fails with that advice. It costs nothing.
