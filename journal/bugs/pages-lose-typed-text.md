# The pages lost typed text, and kept what was no longer true

    Status: fixed
    Test: PagesIT, PagesTest

| fault | fix |
| --- | --- |
| A second tab overwrote a draft, at a source's or a desk's | `Draft` numbers the revisions. A tab with nothing unsaved follows the others. If two have written, both texts are kept, and Send is refused once, so that nothing goes unseen |
| “Use another phrase” emptied the phrase's field | It is offered for correction, but only if it opened nothing. Otherwise whoever found the page open could read it |
| “Check now” cleared a search, Star a new name, and an update the “New” marks | They are carried over |
| With a host down, a deleted reply stayed | The page reads again after a deletion that failed |
| A refusal recommended sending the original | It names the tick, or says to leave the file out. So do the commands |
| “Nothing to send” and “held back” outlived their causes | A problem says whether it is about the text or the files, and goes when those change |
| Continue said nothing while the wait ran, and one wrong letter was “not a whole invitation” | They say what is so |
| The newsroom's page said that the program runs only on Linux | It has the steps for Windows too |
