# A damaged id makes a host erase a letter that is intact

    Findings: new
    Status: open
    Test: DamagedHostTest

**How it showed.** Found by the second reader of [the cure for damaged rows](bug-damaged-rows-unnoticed.md), on real processes, once. One bit flips in the `id` of a letter's row on host 1, and host 2 loses its disk.
The tip is gone, and the desk is told that the hosts may have lost mail. By reading, another host that has the letter makes it good, and before that cure nobody could list it either.

**Cause.** `HostStore.mendIndexes` rebuilds the index from the damaged row, and deletes the body, which no row then names. `aDamagedIdErasesNoTip` is expected to fail.

**A cure to try.** None has been tried. Make the row again from a body whose hash is its id. At a start that must come before `reconcile`, which deletes files that no row names.

**Its kin, by reading only.**

- A `chunks` that damage has lowered passes for sound. The sweep then takes old files for an abandoned upload, though all their chunks are there.
- A tombstone's `expires` and `kind` are not compared with it, so it can be swept early or hidden from desks.
- If the `id` in `bodies` is damaged and its index is not, SQLite may refuse to delete the row, and the sweep would fail.
