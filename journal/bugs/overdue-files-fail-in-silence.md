# A desk did not warn when it failed to fetch an overdue tip's files

    Findings: new
    Status: fixed
    Test: UnfetchedMailTest
    Found by: a model testing the newsroom as sources and journalists use it, at bac96f4a

**How it showed.** A lead from reading, which the test confirmed.

**Cause.** Failures were left out for all files past their date, as if the hosts had erased them.

**Fix.** They are left out only if no host says that it has them. It costs nothing.
