# One short message in a spool kept all mail from being read on a full disk

    Findings: new
    Status: fixed
    Test: SpoolTest.itTakesMailBeforeItsFileHasBeenRead
    Found by: a model testing operators' tools, at f14d457b

Something else filled the disk during a slow check. None of 101 messages could be read until space was freed.

**Cause.** The room that is kept for [the spool's mail](large-file-refuses-mail-at-its-start.md) was twice its bytes. For short mail that is less than one commit's journal.

**Fix.** It has a fixed part of 256 KiB.

**Cost.** That room, during a slow check. A program that goes on filling the disk can still take it in the moment between its release and the commit. Reading then waits for space, and nothing is lost.
