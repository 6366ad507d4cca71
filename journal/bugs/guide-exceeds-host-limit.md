# The guide's steps for moving three hosts needed six

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** "`add-host` for each" fails at the third, since a roster has at most five, and the refusal gave no advice. Found by a tester of the operator's tools, on real processes.

**Fix.** The guide and the refusal both say to remove an old host first, and to keep it running. `publish` then takes the steps one at a time. It costs nothing.

**Rerun.** The move, under load, on real processes.

**Attacked.** By reading only. Nothing was found.
