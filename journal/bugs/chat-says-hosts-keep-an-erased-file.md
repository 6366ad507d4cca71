# The chat said that the hosts keep a file whose first parts it had erased there

    Findings: new
    Status: fixed
    Test: none, since only sentences changed
    Found by: a model trying to break that bound, at 63ac9f78

**How it showed.** With a token of 100 MiB, Ben quit after 14 MB of 22. On a second machine the file could never end.

**Cause.** [The bound on held parts](big-file-jams-a-small-drop.md) left the sentence and the guide as they were.

**Fix.** The chat says to finish the file on this machine, which is always true, and the guide states the bound. Such a file still cannot be finished on another.
