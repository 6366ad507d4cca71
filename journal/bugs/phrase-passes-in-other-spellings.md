# A phrase is sent if it has no spaces, or comes from a Turkish keyboard

    Findings: new
    Status: fixed
    Test: PhrasesTest
    Found by: a model that wrote none of the pages, at 4856a077

In Chromium, on real processes, the desk got a source's own phrase in three spellings: run together, run together with capitals, and in Turkish capitals, where each `İ` split its word in two.
Typed so to read replies, a right phrase was said to have 13 words.

**Fix.** Marks on letters are dropped and `ı` is `i`, since the list's words have only a to z. The source's own phrase is also looked for with no spaces.

**What remains.** A text file with the phrase reached the desk, and [is now refused](phrase-is-sent-as-a-message.md). Another phrase than this conversation's is not found without its spaces.
