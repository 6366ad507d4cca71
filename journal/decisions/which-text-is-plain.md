# Which text is plain

## The problem

Plain text goes as it is, with no question, because its owner has seen all of it. Any file without control characters counted as plain, so [documents that are stored as text passed with their authors](../bugs/single-file-page-keeps-its-author.md).
The other way round, a first tag made a file a web page, so [data was rewritten](../bugs/data-file-is-taken-for-a-web-page.md). Both guessed a kind from too little.

## The options

None was measured. They were judged by what happens to a format that nobody has thought of.

| option | an unknown format |
| --- | --- |
| More signatures: MIME, DXF, print jobs and so on | Passes, with its author. There are hundreds |
| Search for fields such as `Author` | Passes if it calls them otherwise, or encodes them |
| Ask about all text | Is asked about, but so is every note and table. People would learn to say yes |
| **Ask unless the name's ending is one that opens as text** | Is asked about |

The ending is what decides whether its owner saw the text or a program's view of it. Until now the cleaner never looked at a name, since a name may be wrong. That still holds where it matters: a name can only cause a question,
and never spares a file from one. Signatures stay for the common formats, which may come with no ending or a wrong one. A browser's page, a terminal and an archive's members all use `Format.called`.

Source code and JSON are on the list of endings, since an editor shows all of them, and a folder of them would otherwise need hundreds of answers. XML is not, since many programs keep their documents in it.

A file is rewritten as a web page only if it says that it is one, by a doctype, `<html>` or a `<meta>` that only HTML has. Holding back only those with unknown elements was not enough: a chat between `<a>` and `<b>` has none.
Nor is it rewritten if its ending opens as text, since its owner then sees the tags: [a PHP file lost its code](../bugs/source-code-is-taken-for-a-web-page.md).

## What is left

A program's document that has no known signature, and is called `.txt` or has no ending, passes as plain. So does JSON that its owner has never opened.
