# One flipped bit kept a host from listing or from catching up, or erased a sound letter

    Findings: new
    Status: fixed
    Test: DamagedHostTest

**How it showed.** Found by the second reader of [the cure for damaged rows](damaged-rows-unnoticed.md), on real processes, once for each place. One tip is deleted and two wait. One bit of host 1's database flips, and host 2 loses its disk.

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

**Attacked.** On real processes, with one tip deleted and three waiting, one more bit was flipped on host 1, and host 2 lost its disk. All three tips were shown with no flip, and with one in a tombstone's header, in the sign of a position, or in a row number in the index of items.
The rest of the change was only read. **The cure for the index of bodies is partial, and two cases stay open.** In both, the bit is in an entry's row number and not in its id. Each showed in 2 runs of 2, and once at 665a0fe7, before this cure.

- If the entry names another letter's row, the host erases both letters, though both are intact. The desk gets one tip of three, and is told that the hosts may have lost mail. By reading, `get` sees a wrong hash, and `erase` deletes through the same index.
- If it names no row, SQLite reports corruption at each read-back. Neither host caught up in 70 s, and the desk got one tip of three, with warnings.

When host 2 kept its disk, once for each case, the desk got all three tips, but host 1 did not catch up in 70 s. `mendIndexes` checks only `items`. A cure to try is to check `bodies` there too, and before a letter is given up. [One cure](damaged-row-number.md) has since replaced all of these.
