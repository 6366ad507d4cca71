# A pasted ledger was refused for having a phrase in it

    Status: fixed
    Test: PhrasesTest.aLedgerOrAListOfWordsPasses

**Found by** a model testing b664abbb, on real processes.

**How it showed.** Four of five ledgers with rows such as `2026-03-14 transfer 4100` were refused.

**Cause.** Every run of nine words from the list was tried, with digits left out, and one in 256 has a right checksum. A ledger has hundreds of runs.

**Cure.** A run counts only if it has seven different words, and no number of three digits within it. And a right checksum counts only if at least one run in 16 has one.
The source's own phrase is searched for as before, so nothing has changed for it. Asking the source would have needed a new question in the page, the command and seven languages.

**What it costs.** Another phrase than the source's own is missed inside a long list of such words. A bare list of 9 to 24 of them, all different, is still refused in up to 6% of cases, with the hint to send a file.
