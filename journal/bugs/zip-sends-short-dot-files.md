# A ZIP with backslashes and Russian names sent `.log` and `.env`

    Status: fixed
    Test: ZipNamesTest.anyOtherHiddenFileThereIsLeftOutOrAskedAbout
    Found by: a model trying to break the second fixes to files, at e1a11f27

**How it showed.** `Проекты\.log` went with no question. No release had this.

**Cause.** [After an uncertain backslash](zip-sends-its-hidden-folder.md), any dot with up to five letters counted as a visible file's ending.

**Fix.** Only the endings of documents, pictures and recordings do. Any other is asked about.

**Cost.** A question about `予算表.log` outside any folder.
