# A deleted clause kept its number

    Findings: new
    Status: fixed
    Test: ShownContentTest, verify/office
    Found by: a model testing files as people have them, at bac96f4a

**How it showed.** The desk had an empty "2.", and each later clause had the wrong number.

**Cause.** Every `w:del` was taken for a wrapper. Among an element's properties it marks that element, so dropping it rejected the change.

**Fix.** `WordChanges` accepts the deletion of a paragraph's end, a row, a cell, a table and a piece of a formula. `OpenDocumentXml` does so for LibreOffice's deleted rows. DrawingML's `moveTo` is no longer taken for a tracked move.

**What failed.** "Accept all" in the file as LibreOffice loads it again is no oracle: it prints stale numbers, and for a .docx it leaves an empty clause where one had a footnote. The comparison accepts in the author's own session, and saves.

**Cost.** None beyond [the tree](deleted-footnote-arrives.md).
