# An unconfirmed tip that a journalist had deleted could not be sent again

    Findings: new
    Status: fixed
    Test: DeletionTest
    Found by: a model testing the newsroom as sources and journalists use it, at bac96f4a

**How it showed.** The page said both that the tip was on two disks and that it should be sent again, and every try failed.

**Cause.** Only a confirmation settled a tip. So the same item was offered again, and the hosts answered with its tombstone.

**Fix.** A tombstone settles it too. **Look for replies** then drops the receipt. A try that meets the tombstone says that the tip had arrived and was deleted, and the next is a new tip.

**What it costs.** One more request when the page looks again at an unconfirmed tip, or a second try fails.
