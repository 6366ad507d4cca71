# A shared folder sent its hidden files, with the sender's name

    Status: fixed
    Test: SharedPathsTest
    Found by: a model testing b664abbb

**How it showed.** LibreOffice's lock file arrived as `file-1.txt`, with the sender's name, login and computer, after "No hidden details were found".

**Cause.** `share` took every plain file. The rule for hidden members was asked only for a ZIP: [the same bug](zip-names-its-maker.md) on a second path.

**Fix.** A folder follows `HiddenMembers` too, at any depth and with any options. The sender is told what is left out, and the other files are searched for the names in it. What is left out no longer counts towards the 1,000 files.

**Cost.** A hidden file must be named by itself. An interrupted share of such a folder gets a new link, since its files have changed.
