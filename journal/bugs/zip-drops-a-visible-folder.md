# A visible folder was left out of a ZIP

    Findings: new
    Status: fixed
    Test: HiddenMembersTest.aFolderIsNoBackupAndMembersAreNumberedAsPeopleCount
    Found by: a model trying to break the fixes to cleaning, at c13698b6

**How it showed.** A folder called `2021~` was missing at the desk. So was one whose name, in Big5 or Shift-JIS, ends in that byte.

**Cause.** [The rule for editors' backups](zip-names-its-maker.md) was applied to every step of a path. Finder's notes could fill the list of what was left out.

**Fix.** It applies only to files, and Finder's notes are listed last. A folder whose name begins with a dot is still left out, though Windows shows it.

**Cost.** None.
