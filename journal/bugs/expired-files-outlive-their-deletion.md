# Files that were kept past their date were said to be erased, and were not

    Findings: new
    Status: fixed
    Test: DeletionTest
    Found by: a model testing the newsroom as sources and journalists use it, at bac96f4a

**How it showed.** A lead from reading, which the test confirmed. Hosts keep expired files beside any unfetched letter of those days. A desk dropped their tombstone unsent, and said that the hosts had erased the thread.

**Cause.** It took their date for proof that they had gone.

**Fix.** It asks the hosts about files of any age.

**What it costs.** Deleting an old thread with files is confirmed only once every host has answered.
