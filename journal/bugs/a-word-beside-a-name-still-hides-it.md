# A word beside a name, with only a space or a comma between, hid it from the search

    Status: fixed
    Test: RemainingNamesTest.andWhateverElseItsFieldHas, RemainingNamesTest.accentsHideNoNameOnEitherSide
    Found by: a model trying to break [the first cure](one-odd-sign-switches-off-the-name-search.md), at 8e3bfbf0, on real processes

**How it showed.** The name or login in "财务部 王伟", "jbloggs, Finance" or "Jan van Dam, Finance" was shared with no question. So was that of "Иван Петров (Müller GmbH)" in windows-1251.

**The causes.** A word among others counted only with a capital, which logins and many scripts lack. A comma separated nothing. And a code page was tried only if it could write the whole field.

**The cure.** One rule judges every word. A comma is read both ways, neighbours may have small words between them, and a code page is tried if it can write any word.

**What it costs.** More questions, as about a department's name in Chinese. A login among three or more words with only spaces between is still sought only with a capital.
