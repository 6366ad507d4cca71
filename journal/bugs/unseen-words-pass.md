# A Word variable, and a cell's line below its row, went with no question

    Findings: unseen-words-pass
    Status: fixed
    Test: UnseenWordsTest.askedAbout, UnseenWordsTest.sentWithoutTheName
    Found by: a model testing the cleaning of files, at f14d457b

**Cause.** No inspection knew these places.

**Fix.** A `SET` or `ASK` field is asked about. So is a cell with more lines than its row's fixed height holds, unless it is merged with the rows below. A content control loses its title.

**Limit.** Nothing is laid out, so words that are cut off only because a cell wraps them, or because its neighbour is filled, are not found. A macro's name and a slide's name stay, and are searched only for the names that were removed.
