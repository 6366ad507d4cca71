# A source is told to try again for a reply's file that no host has

    Findings: new
    Status: open
    Test: TruthfulnessTest, verify/promises/newsroom/record

If a reply's file was on only one host, and that host loses its disk, `tip replies --to` fails at every visit. It says that the file "may have been deleted, or the newsroom's servers cannot be reached", and to try again, although no host has it. The replies' texts and other files are still shown and saved.

**How it showed.** Row T17, in the part `load2`, on seed 7107 at 15a2d0e4. It did not show on seeds 7102 and 7104. During a partition a reply with one file got one receipt, and the desk said so. One host's disk was then emptied.
The reply's letter survived, and its file did not. All three desks then warned, rightly, that no host has the files of a message. After all hosts had caught up, the source's three visits each failed with the sentence above.
The record also shows an empty `.draft` file left in the source's folder. Nothing that had two receipts was lost.

**Cause**, read from the code. [Desks now tell lost files from hosts that are down](bug-lost-files-misreported.md), but the source's side does not. `ReplyExport.saveFiles` knows only files that were deleted, and treats any other failure as a passing one.
So `--delete` never takes that reply either, and the failure lasts until it expires. `ReplyExport.save` does not remove its draft when the fetch fails.

**To try next.** Nothing was tried. When every host has answered and none has the files, say so as a warning, as a desk does, and ask the source to tell the journalist.
`aSourceIsNotToldThatHostsMayBeDown…` shows the false reason, and is marked as expected to fail.
