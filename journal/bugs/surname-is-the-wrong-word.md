# The search took the wrong word for a surname, and missed near spellings

    Status: fixed
    Test: RemainingNamesTest.andAsOthersWouldWriteIt
    Found by: a model testing 9c4dfa06, on real processes

**How it showed.** "Петров Иван Сергеевич", "DUPONT Marie" and "José García López" were not found by their surnames. Nor was a name without its accents, in Turkish capitals, or in Persian saved as Arabic (`name-search-misses-near-spellings`).

**Cause.** [The first cure](name-stays-on-a-pdfs-page.md) took the last word, as English has it.

**Fix.** Each word of four letters counts alone, where it has a capital. Accents and titles are dropped before the search.

**Cost.** A text that has someone else's first name, which is also its author's, is asked about. Searching 9 MB of random bytes takes 3 s of CPU, where b664abbb took 2 (two runs each, on busy cores, without the optimising compiler).
