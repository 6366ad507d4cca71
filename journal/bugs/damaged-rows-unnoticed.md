# Damage beside an item, in a host's database, went unnoticed

    Findings: new
    Status: fixed
    Test: DamagedHostTest

**How it showed.** Found by the second reader of [the cure for damaged mail](damaged-host-caught-up.md), on real processes, once for each place. One bit of `host.db` flips, and the letter itself is intact. The host says that it has caught up.

| the bit is in | then | result |
| --- | --- | --- |
| `kind` | a plain `publish` removes the other host | The desk lists no tip, with no warning |
| the index of boxes | the same | The source is told that no reply is waiting |
| `expires` | it is the only host, and restarts | The tip is erased a month early |
| `proof` | the other host loses its disk | That one never catches up, and desks and sources get no letter from either |

With no damage, or a bit in the row's own copy of `box`, all was shown.

**Cause.** The read-back checked only bodies and chunks. Listings and the sweep go by the columns, and readers give up on a host that shows a bad proof.

**Fix.** Reading an item compares its row with it, mends the row, and begins a new run. The sweep reads each item before it erases it. The read-back also rebuilds damaged indexes, checks tombstones against their ids, and solves a damaged proof again.
Before a host is removed, the others read its log from the start, which brings back a row that has vanished.

**An option that lost.** Forgetting the item and copying it again is less code, but loses intact mail on a lone host.

**Cost.** The read-back takes about 3 ms more for each item or tombstone, to check its proof. So 100,000 pieces of junk would keep a host from catching up for five minutes after a start.

**Not tried.** By reading, a page that SQLite cannot read keeps its host from listing or catching up, and the log says so.
The read-back goes through the system's cache, so it may not see damage to what was read lately.

**Rerun.** All five flips on real processes, and one in a letter that nobody had read. All mail was shown.

**Attacked.** On real processes, with a bit flipped in a tombstone's token and digest, a row's position and id, and the index of bodies. [Three faults are mended](damaged-tombstone-stops-host.md), of which this cure had made one, and
[the last took a wider cure](damaged-id-erases-sound-mail.md). No deleted tip came back. By reading only, mending leaves sound mail alone: the date comes from the item's own header, which a change of retention does not touch, and a deleted item has no body to mend from.
