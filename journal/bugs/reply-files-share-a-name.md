# `tip replies --to` saved two files under one name

    Findings: new
    Status: fixed
    Test: SavingTest

**How it showed.** A tester of the clients found it on real processes, 3 times of 3. A reply had `file-2.txt` and then `questions.txt`, with their names kept. Only the second was saved, and `--delete` then erased the reply. That broke T28 and T48.

**Cause.** A name that looks neutral is kept, and any other is numbered by its place, so two can be equal. The export renamed its draft over whatever was there. For the same reason a second run replaced a file that the source had edited.

**Fix.** A source's files are saved as a desk's are, by `SavedFiles`, which numbers a name that is taken.

**Cost.** None. **Rerun.** The tester's script, on real processes.

**Attacked.** A second reader read the change, and ran the tester's script again on real processes. Nothing was lost or out of order.
