# An old export, imported under another name, let a revoked reader back in

    Findings: new
    Status: fixed
    Test: ReaderFileTest.norWhenItIsImportedUnderAnotherName
    Found by: a model testing clients and connectors, at bac96f4a

**How it showed.** An owner tried a backup with `keys import check FILE`. The running site then admitted a revoked reader and refused a current one, while `keys readers` showed the right list.

**Cause.** Lists were kept by name, but the router finds a site by its keys, and gave it the list of whichever name had been used last.

**Fix.** Private names with the same keys share one list. Reading merges their files, in which revocations win, and a change writes all of them.

**A second reader broke that twice**, in folders whose two lists already differed. Deleting a name took its revocations along, and `--new-list` began with the other name's old readers. A list is now copied to the other names before it is deleted, and a new one revokes all of theirs.

**What lost.** Refusing the import would have left folders that have both names already, and ended renaming by export and import.

**Cost.** Reading a list reads the keys of the folder's other private sites. A damaged list shuts the site under all its names.
