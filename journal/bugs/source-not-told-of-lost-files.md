# A source was told to try again for a reply's file that no host had

    Findings: new
    Status: fixed
    Test: TruthfulnessTest

**How it showed.** Row T17, in the part `load2` of `verify/promises/newsroom/record`, on seed 7107 at 15a2d0e4. A reply's file had one receipt, and that host's disk was emptied. At every later visit `tip replies --to` failed, said that the file
"may have been deleted, or the newsroom's servers cannot be reached", and left an empty `.draft` in the source's folder.

**Cause.** [Desks tell lost files from hosts that are down](lost-files-misreported.md), but the source's side took every failure for a passing one. `ReplyExport` did not remove its draft after a failure, so a part of a file could stay too, in plain text.

**Fix.** `RemoteAttachment` notes which hosts say that they lack the next chunk. If all do, the source gets a warning that none has the file, and is told to ask for it again. The command succeeds, saves the reply's other files, and `--delete` leaves the reply.
One silent or failing host keeps the old failure. A browser says only that a download failed, so the page gives the reason when it is next loaded. The draft is removed after any failure.

**Cost.** None. A program that is killed while saving still leaves its draft, in the folder where the file was to go.

**Changed test.** `aReplyWhoseFilesAreGone…` had every host deny a file to stand for a passing failure. They now report a failing disk.

**Rerun.** `load2` on seed 7107 kept T17, but no file was lost in that run, so the new sentence has not been seen on real processes. The search now checks that it is true whenever it is said.

**Attacked.** `--delete` at first took such a reply, against T28. Its tombstone would also have erased a file that the desk was sending again, or that an older disk brought back. It now leaves the reply, and says so. The page's warning stayed after the file
had been fetched after all; it now goes, and has a test.
