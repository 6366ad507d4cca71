# A deleted footnote arrived in a cleaned document

    Findings: new
    Status: fixed
    Test: ShownContentTest, verify/office
    Found by: a model testing files as people have them, at bac96f4a

**How it showed.** A sentence was deleted with changes tracked. The copy showed no footnote, but `word/footnotes.xml` had its words.

**Cause.** Every part of a known name was copied whole, whether or not anything led to it.

**Fix.** `OfficeFiles.reach` starts at the body and follows only what the filtered copy cites. Notes stay by their ids and shared strings by their numbers. The same mistake kept deleted charts and objects, headers and footers that are switched off, unused variables, entries for indexes, and the names and descriptions of OpenDocument's shapes.

**What cannot be mended.** LibreOffice 7.4 saves a deleted formula or frame to a .docx with no mark, so that by the format it is not deleted. The source is asked about one that shares a paragraph with a deletion.

**Cost.** A Word document's text is held as a tree, and not streamed. An index cannot be made again from the copy.
