# A source could send their phrase as a message, unwarned

    Status: fixed
    Test: PhrasesTest, PagesIT

**Fix.** The page and `tip send` refuse a text with any valid phrase in it, since a returning source may have begun a new conversation by mistake. They also refuse seven of the source's own nine words close together.

**Cost.** Of other runs of nine words from the list, one in 512 has a right checksum, so up to 3% of wallets' seeds must go in a file. Letting runs of twelve pass lost: “my phrase: … any news” is one.

A file of up to 256 KiB is refused if its letters spell the source's own phrase, as the note in which they keep it would. The new sentences are model-translated.

**What remains.** Compressed documents, archives and pictures are not searched.
