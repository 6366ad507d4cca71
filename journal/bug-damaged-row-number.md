# A damaged row number makes a host erase two letters, or never catch up

    Findings: new
    Status: open
    Test: DamagedHostTest

**How it showed.** Found by the second reader of [the cure for a damaged index of bodies](bug-damaged-tombstone-stops-host.md), on real processes, twice for each case. It is older than that cure. One bit flips in a row number in host 1's index of bodies, and host 2 loses its disk.
If the entry then names another letter, both are erased, and the desk is told that mail may be lost. If it names no row, neither host catches up. If host 2 keeps its disk, every tip arrives, but host 1 had not caught up after 70 s.

**Cause,** by reading. `HostStore.get` rebuilds that index only if a body is absent. It takes a wrong body for a damaged one, and erases through the same index. `mendIndexes` checks only `items`.
`anIndexOfBodiesThatNamesAnotherRowErasesNoTip` is expected to fail. The second case has no test.

**A cure to try.** None has been tried. Check `bodies` too, and rebuild its index before a letter is given up. That must not lose a letter whose index is right and whose row has a damaged id, so it belongs with [the cure for damaged ids](bug-damaged-id-erases-sound-mail.md).
