# Pages that keep a hurried source safe

*2027-01-05.* Every observation is from real processes and headless Chromium, with Debian's mat2 0.13.3.

A new user found that Back undid Quit and Lock, that attachments vanished without a word, that a resumed upload arrived without its text,
and that a photograph's location was sent by default.

## Back

`Cache-Control: no-store` does not keep a page out of Chromium's back-forward cache. A tip was read, and Back pressed through the whole history:

| | after Lock | after Quit | after `kill -9` |
| --- | --- | --- | --- |
| no script; `Clear-Site-Data: "cache"` on the answer to Lock or Quit | nothing | **the tip** | **the tip** |
| no script; that header on the next page's style sheet | nothing | nothing | not run again: no header can be sent |
| a script that empties the page on `pagehide` | nothing | nothing | nothing |

My guess that the header on the answer would do was wrong for Quit, presumably because the page that is being left enters the cache only afterwards.
Both of the last two are kept.

A page asks the program every 2 s for a secret that it was given, and again before it posts what was typed, so whoever takes the port later gets nothing.
At first one failed request ended the page for good. But a change of network can fail even loopback requests, and a source would have been told that
the program had ended. It now tries three times, and an emptied page loads itself again if the program answers.

## Who keeps the list of files

The page kept it, so any navigation dropped it. Now the program does. "Look for replies" no longer leaves the page. After a reload a cleaned copy is
still there, and any other file blocks Send until it is chosen again or removed. The receipt names the files.

## The text of an unfinished upload

These were weighed, and only the last was built.

- **Send the letter first.** Then Cancel cannot take back the text, and a source who cancels has often just seen a mistake.
- **Keep the text in the resume note.** Then a seized phrase opens it, and "your phrase cannot open what you sent" gains an exception.
- **Keep the sealed letter in the note.** It could be sent three days later to a journalist who has been removed since.
- **Keep no text**, say so during the upload and on return, and refuse files without a text while an upload is unfinished. The source must type it again.

## mat2 is not enough

A file is cleaned when it is attached, and the result is inspected again. That found the following, each of which would have been sent as "cleaned":

| | what mat2 does | what is done about it |
| --- | --- | --- |
| .xlsx | drops `xl/_rels/workbook.xml.rels`, so that openpyxl **cannot open the copy** | `OfficeRepair` puts it back. Inside a ZIP archive it cannot, and the archive is held back |
| .xlsx | keeps the folder in which Excel saved it, which usually has the user's name | removed |
| .odt | keeps comments, with their authors | held back |
| a photograph named .txt | passes it unchanged | held back: kinds are told by their first bytes |

It also missed the author of an openpyxl workbook when asked to show it, so `OfficeFiles` reads office files itself. The damaged workbook was found only
because the test opens what the journalist saved. No copy has been opened in Word or Excel, and by its code mat2 can reorder a document's tables.

A .docx or .xlsx with a comment is held back, with the advice to delete the comments. Removing them here would mean editing the document's body, and a
comment is sometimes the evidence. Files of unknown kinds are sent with a warning: holding back every log and database would teach people to override.

## Leaving a dead host

An upload waited for the stream's own failure, about 50 s. It now waits four times as long as the last chunk took, and at least 5 s, if another host
could take over. The wait doubles after each failure, so a slow line settles. With three hosts, 24 MB at `--up-kbit 16000`, and `kill -9` of the host in
use after 8 MB, another had passed it after 6.5, 5.9 and 6.1 s. At `--up-kbit 300`, where a chunk takes 10.5 s,
2 MB took 83 s, at an even pace. A host that dies during the very first chunk, before another has answered, may still cost the old wait.
