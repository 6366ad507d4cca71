# The source is asked about what a copy hides

## The problem

[Hidden sheets, notes and unknown files left by default](../bugs/hidden-content-leaves-unasked.md). They can name a source, but a hidden sheet may also be the whole story. And a document with its author's name in its text could go only as the original, which gives away more.

## The design

- Four verdicts await consent: an unknown kind, an unknown member, hidden content, and a name that remains. The outcome names each kind that was found, with examples.
- Consent is for one file: a box in its row, a question at the terminal, or `--allow-hidden FILE`. What then goes is still the cleaned copy. `--testnet` does not imply it.
- `HiddenInOpenXml`, `HiddenInWord` and `HiddenInOpenDocument` read the copy, and not the original, so nothing that was dropped is asked about.
- Files are searched for each other's names at Send, since only the browser holds plain text. A hit is a new question. The box's value counts the names that it was shown with, so an outdated page cannot answer it.
- `verify/office` has LibreOffice make over 200 files, and compares what it prints of each copy and of each accepted original. It also checks which are asked about, and that the others are not.

LibreOffice crashed in two of about ten runs, both times at a slide's comment. That case now uses a document with no window, and passed 600 times in a row. A crash or a hang restarts LibreOffice and that case. A wrong copy is never tried again.

## Cost

Seconds for `MetadataCleaner.screen`, with all the fixes to cleaning since `bac96f4a`. Real processes on three cores of a busy machine, three runs of each, alternated.

| file | `bac96f4a` | now |
| --- | --- | --- |
| Word document of 5,000 paragraphs | 0.8 to 0.9 | 1.5 to 1.7 |
| Workbook of 450,000 cells | 2.7 to 3.6 | 4.0 to 4.6 |
| ZIP of that document and a CSV of 2 million rows | 2.1 to 2.6 | 3.2 to 3.7 |
| A minute of MP4 with AAC | 0.5 to 0.6 | 1.0 to 1.2 |

## Options that lost

None was built, so the reasons are judgements.

- **Dropping hidden content** loses evidence in silence, and changes every formula that draws on it.
- **One option for all files** would stand in a script for files that nobody has looked at.
- **Searching for each word of a name** finds a surname alone, but also "Will", "Mark" and "Ltd".
- **Converting through LibreOffice** would know the layout, and so [what is covered](../bugs/covered-text-is-not-found.md). It needs 300 MB in each package, and loses formulas.
