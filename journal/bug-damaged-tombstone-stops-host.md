# One flipped bit kept a host from listing or from catching up, or erased a sound letter

    Findings: new
    Status: fixed
    Test: DamagedHostTest

**How it showed.** Found by the second reader of [the cure for damaged rows](bug-damaged-rows-unnoticed.md), on real processes, once for each place. One tip is deleted and two wait. One bit of host 1's database flips, and host 2 loses its disk.

| the bit is in | result | cause |
| --- | --- | --- |
| the token of the deleted tip's tombstone | Neither host catches up, and the desk gets no tip, though both are intact | A listing failed at a tombstone that it could not parse, and so did the read-back that should have forgotten it |
| a row's `position`, which is now another row's | Host 1 never catches up | `REINDEX`, which that cure brought in, fails on the duplicate, at every read-back |
| the index of bodies | An intact tip is lost, with a warning | The body was taken for missing. By reading, it also stayed on the disk for good |

With the bit in the tombstone's digest, all was shown.

**Fix.** When a listing fails, tombstones that cannot be parsed are forgotten, and so copied again. A table with a damaged index is written anew, with new positions in the old order.
The index of bodies is rebuilt before a body is given up. Each has a test that failed without its cure.

**Cost.** None on a sound disk. A tombstone that no other host has is lost with its token, so that item could be stored again.

**Rerun.** The three flips, one in the index of boxes, and none, on real processes. All mail was shown, and the deleted tip was not.
