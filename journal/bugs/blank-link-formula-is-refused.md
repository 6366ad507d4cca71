# A formula with a link and an empty result held its workbook back

    Findings: new
    Status: fixed
    Test: verify/office/run blank_link
    Found by: a model testing the clients, at 9300dcf1

**How it showed.** `IF(A3="";"";HYPERLINK(…))`, filled past the last row, left the source only the uncleaned file.

**Cause.** An empty result was taken for one that had never been computed.

**Fix.** It is believed if the file marks it as text. That costs nothing.
