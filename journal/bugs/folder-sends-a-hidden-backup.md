# An editor's backup was sent if its name ended in a letter that is not ASCII

    Status: fixed
    Test: RemainingNamesTest.anEditorsBackupIsHiddenWhateverItsLastLetter
    Found by: a model testing ddc8b6ed, on real processes

**How it showed.** `заметки~` and `résumé~` went with no question, from a folder and from a ZIP.

**Cause.** [The cure for Japanese names](zip-drops-a-japanese-file.md) excused every tilde after such a letter, though only in a ZIP's unknown code page can it be half of one.

**Fix.** `ZipNames` marks such a tilde as uncertain, as it does a backslash, and its owner is asked. Every other tilde counts.
