# A removed name was not found in a table from Russian Excel

    Status: fixed
    Test: RemainingNamesTest.aNameIsFoundInTheCodePageOfItsLanguage, andWhereItsLettersAreEscaped
    Found by: a model testing ddc8b6ed, on real processes

**How it showed.** A document by "Иван Петров" was cleaned, and a CSV with that name went beside it, after "No hidden details were found".

**Cause.** Bytes were read only as UTF-8, UTF-16 and windows-1252.

**Fix.** Text that is not UTF-8 is also read in each of 21 more code pages that can write one of the names. The escapes of JSON and XML are undone. Nothing is detected: a wrong reading can only add a question.

**Cost.** Such text is searched up to about ten times, if a name is not ASCII.
