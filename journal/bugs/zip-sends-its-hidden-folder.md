# A ZIP with backslashes and Russian names sent its hidden files

    Status: fixed
    Test: ZipNamesTest.anyOtherHiddenFileThereIsLeftOutOrAskedAbout, ZipNamesTest.soIsAFolderThatIsMarkedAsHiddenAndTheOthersKeepTheirShape
    Found by: a model trying to break the fixes to files, at d288b41b

**How it showed.** A marked folder, a dot folder and a dot file arrived with no question, and the folders lost their shape. No release had this.

**Cause.** [The cure for Japanese names](zip-drops-a-japanese-file.md) took every backslash after a byte above 0x7F for half of a letter. It replaced one guess with the other.

**Fix.** A backslash is uncertain only where Shift-JIS or GBK would pair it. A member that is hidden by one reading, and not by the other, awaits consent. A marked folder settles it, and so does a slash in the name. Such a name is written back whole.

**Cost.** A question about names like `予算表.2024.csv` outside any folder. Its six translations are model-translated.
