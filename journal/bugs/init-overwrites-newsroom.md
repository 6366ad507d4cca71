# `newsroom init` overwrote a folder whose root key was kept elsewhere

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** With `root.key` moved to a stick, every command advised `newsroom init`. That replaced the roster, the hosts' keys and the invitation, and the real root key was then of no use.
Found by a tester of the operator's tools, on real processes.

**Cause.** The root key is written last, so that a killed `init` can be repeated. Its absence was taken to show that.

**Fix.** `init` first makes `root.key.draft`, and renames it last. A folder with a roster or a host's file, and neither of those two, is refused by every command, which says that `root.key` is missing.
The renaming also means that a crash leaves no partial root key.

**Cost.** An `init` of an earlier program that was killed must be repeated in an empty folder.

**Rerun.** The story, on real processes.

**Attacked.** The tester's script passes on real processes. By reading, a killed `init` and a link to a stick that is not mounted are both handled. Nothing was found.
