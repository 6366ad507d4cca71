# A cleaned workbook showed other values than its original

    Findings: new
    Status: fixed
    Test: verify/office/run drawn_once computed_by_hand
    Found by: a model testing the clients, at 9300dcf1

**How it showed.** A German date became "TT.06.JJJJ" in an English Calc. With automatic calculation off, a sum of 10 became 5000.

**Cause.** Calc believes saved results only if the file names a program that it trusts. The copy named none, and had lost the setting.

**Fix.** `SavedResults` gives the copy of every such workbook the same name of a program, with no version, and keeps that one setting. Freezing all formulas would have lost evidence.

**Cost.** A copy shows whether its original came from an office suite at all. Only LibreOffice was tried as the viewer.
