# An author with a department or an initial was not found in the text

    Status: fixed
    Test: RemainingNamesTest.andWithoutWhatADirectoryAddsToIt
    Found by: a model testing ddc8b6ed, on real processes

**How it showed.** A document by "Bloggs, Johanna (Finance)" that said "Printed for Johanna Bloggs" went with no question.

**Cause.** The search wanted every word of the field.

**Fix.** It also looks for the name without brackets, middle initials and what follows a dash, and for [the surname alone](name-stays-on-a-pdfs-page.md).
