# Fields of a cleaned document arrived empty

    Findings: new
    Status: fixed
    Test: ShownContentTest, verify/office
    Found by: a model testing files as people have them, at bac96f4a

**How it showed.** "Sum paid: 4,200,000" reached the journalist as "Sum paid:".

**Cause.** The properties were dropped, and the viewer computed the fields from them again.

**Fix.** A field that draws on the properties, the file's name, a database or the user's profile becomes its words, in both families of formats. Those words are then searched like any others.

**Cost.** They no longer update. A field for the file's name in a spreadsheet's header has no stored words, and so does not show the original's name.
