# The pages left people stuck, or told them the wrong thing

    Findings: new
    Status: fixed
    Test: PagesTest, PagesIT

Found by using both sites in Chromium as a new user would, on twelve routers.

| what happened | fix |
| --- | --- |
| A returning source who pressed **Start a conversation**, or typed a wrong phrase that passed the checksum (one in 512 does), had to restart the program | Both pages lead back to the phrase's field, and what has been written or attached is kept. The way is closed once a message may have gone out under a new phrase, which only this visit can show. "Nothing is stored" now suggests a typing mistake. Another tab that shows the earlier conversation starts over |
| With both hosts paused, saving a reply's file showed nothing for 170 s | The page shows the bytes so far, says after 10 s that nothing is coming, and shows the failure without being reloaded |
| Search missed `l'été`, `lodz`, `strasse`, and any phrase in quotes | Apostrophes, quotes, dashes, invisible characters and eleven letters that Unicode does not decompose are simplified on both sides, at each search, so no stored record changes. A phrase in quotes must appear whole. ICU's transliterator would know more letters, but adds about 14 MB to the program |
| A refused deletion was shown in a green box | It is green only if everything that was asked for was done |
| 7,000 Russian words were refused as over "about 10,000 words" | The hint gives the real limit, 60,000 bytes, and what that is in other scripts |
| Pages gave advice for the terminal | A hint can have a second wording for pages. Where only a command helps, the page gives the whole command |
| **Go back** from a deletion led to the inbox | It leads to the thread, if it came from there |
| A thread that was deleted in one tab stayed readable in another | That tab goes to the inbox. A source's deleted reply leaves other tabs too |
| At a phone's width a returning source first met ten lines about lost mail | The count of messages follows the replies. Warnings about the replies stay above them |
