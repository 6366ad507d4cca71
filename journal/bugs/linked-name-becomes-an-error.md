# A sum that used a name for another file's cell arrived as #NAME?

    Findings: linked-name-becomes-an-error
    Status: fixed
    Test: ShownContentTest.andSoDoesAFormulaWhoseNameLeadsToAnotherFile
    Found by: a model testing the cleaning of files, after bac96f4a

**Cause.** The name's definition in an .ods has the other file's path, so it was removed. The formulas that used the name stayed, and Calc computed them again.

**Fix.** Such a cell keeps its value and loses its formula, as one that has the path itself does. So it is through any chain of names.
