# A folder or a ZIP sent the files that its `.hidden` lists

    Status: fixed
    Test: SharedPathsTest.soIsWhatAFolderListsAsHidden, HiddenMembersTest.andWhatAFolderListsAsHidden
    Found by: a model trying to break the fixes to files, at d288b41b. b664abbb has it too

**How it showed.** GNOME and KDE hide those names. The list was left out, and its files were sent with no question.

**Cause.** The rule knew only names and Windows's mark.

**Fix.** They count as marked.

**Cost.** None.
