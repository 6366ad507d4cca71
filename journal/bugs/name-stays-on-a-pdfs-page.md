# A PDF's author stayed on its page, and a surname anywhere, without a question

    Status: fixed
    Test: RemainingNamesTest
    Found by: a model reading b664abbb

**How it showed.** A PDF whose details named Jo Bloggs, and whose page said "Signed: Jo Bloggs" or had a browser's footer with a home folder, was called cleaned. A Word document like it was asked about. "Ms Bloggs" was found in neither.

**Cause.** The search for removed names ran on the copy, and a PDF's copy is pictures. It also wanted all of a name's words.

**Fix.** The PDF's own words are searched, with those that were recognised in a scan, and so are its letters in the order in which they are drawn. A surname of four letters or more counts alone, where it has a capital.

**Cost.** More questions: for a name that lies under a cover in a PDF, and for an author such as "Legal Department".

**What remains.** Names in pictures, and a name on a PDF's page that only another attachment gave away, since the copy is all that is kept by then.
