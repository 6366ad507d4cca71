# A presentation with a table was held back

    Findings: new
    Status: fixed
    Test: ShownContentTest, verify/office
    Found by: a model testing files as people have them, at bac96f4a

**How it showed.** It was refused "because its part Pictures/TablePreview1.svm cannot be cleaned".

**Cause.** A preview was taken for content.

**Fix.** A picture that follows a table or an object in its frame only stands in for it, and is dropped. Formulas, a chart with a name of its own, form controls, pivot tables and a workbook's tracked changes were refused too, and no longer are. Nor are four of LibreOffice's templates, whose PNGs lack their last chunk.

**What is left.** A .docx with an embedded sheet is held back, with the cause named: what it shows is an EMF picture, for which there is no cleaner. So is any file with a WMF. Comments hold a file back, as before.

**Cost.** A program that cannot draw a slide's table has no picture of it.
