# A link to the web in a cleaned document could name the source

    Findings: new
    Status: fixed
    Test: CleanedCopyTest

**How it showed.** In an attack on [the cure for cleaned files](cleaned-file-names-source.md). A cleaned document kept its links to the web, whose addresses are hidden behind their words. One such as
`https://corp-my.sharepoint.com/personal/jbloggs/a.pdf` names its owner.

**Cause.** Only links to folders were looked for, and no pattern can tell which part of a web address is a person.

**Fix.** Every address that a file holds and does not show now goes, whatever it says. `LinkSearch` takes the target of any link that leaves the file, and any address in an attribute, a field's instruction, a formula or a
picture's description. `LinkRemoval` takes those out of an office file before mat2 sees it. A link keeps its words and leads to `about:blank`, and a cell keeps its value and loses its formula. The cleaned copy is searched again, and
held back if one is left. The source is told that the addresses were removed, and is shown the first three. A PDF already lost its links, since its pages become pictures.

**Option that lost.** Showing the addresses and asking for consent. A report can have hundreds, and an opaque sharing link identifies its owner without looking like it.

**Cost.** A journalist no longer gets the addresses, so the source is told to put a needed one in the message. A web page or SVG picture with a link is held back, alone or in an archive. An office file that links to a local folder is now mostly cleaned, where it was held back.

**Limits.** An address that a document shows stays, like any of its words. Away from links, an address is known by its form, so `corp/jbloggs` in a picture's description is just hidden text. The removal is trusted not to change words: the comparison of contents starts from its result.

**Rerun.** Files that LibreOffice 7.4 saved as .odt, .docx, .ods, .xlsx, .pptx and PDF, each with such a link, were cleaned and no longer had the name. The texts and spreadsheets opened with their words and values. Word and Excel were not tried.

**Changed test.** `theLinksOfFootnotesStay` required the address. It now requires the link without it.

**Attacked.** Fifteen more places kept the name in a file that was called cleaned. The likeliest: Word and Excel store what follows an address's `#` beside the link; Word keeps fields and shapes a second time in base 64; EndNote and Mendeley
note their user's library; and descriptions had addresses without a scheme. All now go. The removal also did harm: it took any formula with the word "import" or "link" in a string, and emptied a cell whose link had no stored value. The first now stays, and the second is held back.
Each case has a test, which failed. Of 22 sample files, mostly saved by Word and Excel, and four by LibreOffice, 23 were cleaned and three held back, and LibreOffice read the same words from each cleaned copy. Word and Excel themselves were not tried.

**Since then** mat2 and the parser of PDFs [have been replaced](../decisions/newsroom-cleaning.md). The tests keep these cases.
