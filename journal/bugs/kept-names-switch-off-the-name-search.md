# With `--keep-names`, an archive was not searched for a removed name

    Status: fixed
    Test: RemainingNamesTest.membersThatKeepTheirNamesAreSearchedWhateverTheirEndings
    Found by: a model testing ddc8b6ed, on real processes

**How it showed.** A memo's author was removed, and the same name in `server.log`, in a ZIP beside it, went with no question.

**Cause.** The search chose by each member's ending, in the copy that was to be sent. Only the neutral copy's endings say what a member is.

**Fix.** The neutral copy is searched. It has the same contents.
