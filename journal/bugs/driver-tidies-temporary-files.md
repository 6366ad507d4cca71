# A desk command printed a stack trace while another program tidied its temporary files

    Findings: new
    Status: fixed
    Test: StartUpIT

**How it showed.** The check of the newsroom's promises found it, in one of 3,093 checks of T18. A `desk init` printed a stack trace, and then succeeded. With planted files it showed in 4 rounds of 5.

**Cause.** SQLite's driver deletes old copies of its library from the system's temporary folder, although ours unpacks none. If another program is quicker, it logs the exception.

**Fix.** Both launchers give the driver a folder of the installation's to look in. **Cost.** None.

**Rerun.** The finder tried that setting with planted files, and saw no trace in 3 rounds. The packaged launcher has no test of its own for this.

**Attacked.** Two `desk init` ran at once beside 3,000 planted files, in 3 rounds. Both succeeded each time, with no stack trace, and no file was deleted there or in the installation. With the driver pointed back at that folder, all 3,000 were deleted, though that one round showed no trace either.
The packaged launcher was only read: its folder holds no name that the driver deletes. Nothing was found.
