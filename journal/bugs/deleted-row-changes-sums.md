# Accepting a deleted row changed the sums below it

    Findings: new
    Status: fixed
    Test: verify/office (deleted_row_above_a_sum, deleted_row_in_a_sum)
    Found by: a model trying to break the fixes to cleaning, at 702b6021

**How it showed.** A text document's table said 120, and its copy 23.

**Cause.** [The fix for deleted rows](deleted-clause-shifts-numbers.md) left formulas that cite cells by position.

**Fix.** Once a row has gone, all formulas of tables are frozen. If one may have counted that row, or a chart draws on a table, the source is asked (`DeletedRows`).

**Cost.** Such a copy has figures, and not formulas.
