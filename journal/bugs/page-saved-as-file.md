# "Save" could write the page, with the phrase in it, to the disk

    Findings: new
    Status: fixed
    Test: LocalSiteTest

**How it showed.** Found by a tester of the clients, in Chromium on real processes, 2 times of 2. A reply was deleted in one tab, and its file was saved in another.
The browser saved the source's page in its place, with the nine words in it. That broke T2 and T46. A desk would have saved a thread or its inbox.

**Cause.** A failed request was answered with a page that says why, and status 200. A link with `download` saves that.

**Fix.** `WebRequest` answers a request for a file with an empty 404 in place of any page or redirect, whichever program asks for one. The source's next page says why.
`aLinkToAFileThatIsNotThereLeadsToNoPageThatABrowserWouldSave` failed before.

**Cost.** On a desk, only the browser says that the download has failed.

**Rerun.** The tester's case, on real processes.

**Attacked.** By a second reader, on real processes: the two tabs in Firefox saved nothing. But the dropped page still [marked a desk's letters as read](failed-save-marks-read.md).
