# A PDF that is malformed on purpose can lose a cover when it is cleaned

    Findings: new
    Status: open
    Test: CleanedCopyTest

Whoever makes a PDF can cover a name in it with an annotation that the check does not see and a viewer does. The file is sent as cleaned, and the journalist's copy shows the name. A source who fears a marked copy should send screenshots, or retype it.

**How it showed.** Found by the third reader of [the cure for links' borders](bug-thin-link-border-covers-a-name.md), on real processes, with five hand-made files. In each Poppler shows a link's black border over a name. All were sent as cleaned, and arrived with the name and no border, against T47. The same link, well formed, was held back.
Four have a broken dictionary: a stray `]`, a `>>` in an array, a `>>` as a value, and a number after `/Subtype /Link`. In the fifth the link's object is inside a comment, to which the cross-reference table points.

**Cause.** `PdfDictionaries` reads the file from start to end. A viewer goes where the table says, and recovers from errors in its own way.

**Why it is open.** Refusing broken dictionaries would hold back the first four, but such a cover is unlikely to come about by accident, and whoever does it on purpose would use the fifth. An object can also lie in a string or in a stream's data.
A cure has to read the annotations as a viewer does, with the viewer's own parser. That was not tried.

[The threat model](../docs/threat-model.md) already says that nothing removes a mark that was hidden on purpose. A second reader may therefore judge that this is not a bug.

`aCoverIsFoundInADictionaryThatIsMalformedOnPurpose` is expected to fail.
