# A name with other accents than its author's field had was not found

    Status: fixed
    Test: RemainingNamesTest.accentsHideNoNameOnEitherSide
    Found by: a model testing bcc6e46f, on real processes

**How it showed.** "Łukasz Wałęsa" was not found as "Lukasz Walesa", nor "Jiri Dvorak" as "Jiří Dvořák" in windows-1250. The note was shared with no question.

**The causes.** Unicode does not take ł, ø or đ apart into a letter and an accent. And a text was read only in the code pages that the removed name needed.

**The cure.** Those letters have a table, and ü is also sought as ue, and the other way round. What is not UTF-8 is read in every Latin code page.

**What it costs.** Such a text is read nine times. So that large files are not, a piece of 64 KiB of which a third is not ASCII is read only in the pages that the removed name needs. A name with added accents can still hide there, as between a database's pictures.
