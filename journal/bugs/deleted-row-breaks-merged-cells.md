# A merged cell swallowed the row after a deleted one

    Findings: new
    Status: fixed
    Test: verify/office (deleted_row_of_a_merged_cell)
    Found by: a model trying to break the fixes to cleaning, at 702b6021

**How it showed.** A row's words were missing at the desk.

**Cause.** [The fix for deleted rows](deleted-clause-shifts-numbers.md) left spans as they were.

**Fix.** A span that reaches into the row is shortened, and one that begins there is handed down, in both families.

**Cost.** None.
