# A salvage took what a sender had put in an index for rows

    Findings: new
    Status: fixed
    Test: RowScannerTest

**How it showed.** Found by the second reader of [the cure for a wrong key](wrong-key-erases-host.md), by reading. A unit test shows that such a row is found. It was not shown on real processes.

**Cause.** The scan passes over the inside of a table's rows, but searched every byte of an index's pages. Files can name any box, so a sender chooses 32 bytes of each entry of the index of boxes.
That is enough for the start of a row whose rest lies in the sender's own letter. By reading, a salvage could so be given an older directory in place of the newest, or items that had paid no proof.

**Fix.** The pages of indexes are not searched. A page counts as one only if its first cell is no row of a table, since its type may be what is damaged.

**Cost.** A table's page is lost if damage both gives it an index's type and spoils its first cell.

**What it does not change.** A row that is itself damaged is searched, since its length is not known. Whatever is found there must still verify, so at worst the host has an older directory, as after a restore from an old disk.
