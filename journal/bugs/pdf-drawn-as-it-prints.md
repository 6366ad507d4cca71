# A cleaned PDF could show a name that its source had covered

    Findings: new
    Status: fixed
    Test: CleanedCopyTest

**How it showed.** Found by a tester of the clients, on real processes. A black box over a name was an annotation without the Print flag. The file was sent as cleaned, and the journalist's copy had the name and no box. A watermark that was only for paper appeared, and a stamp and a note vanished.

**Cause.** mat2 draws each page for a printer, and `Contents` takes any two PDFs to show the same.

**Fix.** `PrintDifferences` holds back a PDF, also one in an archive, that has an annotation which is seen and not printed or the reverse, a layer with such a state, or a redaction that was never applied. `PdfDictionaries` reads the dictionaries, those in object streams too. A file in which it may have missed one is held back. The source is told to send screenshots, since the original has the name under the box too. `aPdfThatPrintsOtherwiseThanItLooksIsHeldBack` shows it.

**What lost.** Drawing both and comparing them needs a renderer besides mat2, and a tolerance that a small name could pass. The first cure trusted the Print flag. A trial of 29 kinds of annotation showed that Poppler never prints links, pop-ups, screens or 3D pictures.

**Cost.** Some harmless files are held back: a form with a button that does not print, and a PDF that opens without a password but has encrypted object streams. Eight manuals, from several programs, all passed.

**Attacked.** A second reader sent the first eight files and 24 more on real processes, and compared the ink in the source's file and the journalist's. Three hand-made ones lost their cover and showed the name: two links with a black border of 70 points, and an annotation whose kind was in another object.
Such files are now held back, as is one with a link whose border is in another object. Their cases in the same test failed before. Only Poppler was used as the viewer.

A third reader sent those three again, and all were held back. A link with a border of 70 points still lost its cover if its style had a wrong `/Type`, which viewers ignore. A style is now known by its width alone. A thin border [could still cover small print](thin-link-border-covers-a-name.md).

**Since then** mat2 and the parser of PDFs [have been replaced](../decisions/newsroom-cleaning.md). The tests keep these cases.
