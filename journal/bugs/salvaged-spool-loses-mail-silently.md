# Mail that was lost with a spool left no sign

    Findings: new
    Status: fixed
    Test: SpoolTest.aSalvagedOneIs, andSoIsALostOne, alsoIfAnotherTakesItsPlace
    Found by: a model testing operators' tools, at f14d457b

A bit flipped in `NAME.db-incoming`, and salvaging dropped a confirmed message. `unbroken_since` did not move, and nothing warned. [The spool](large-file-refuses-mail-at-its-start.md) brought this in.

**Cause.** The mail file took the spool's parcels, but not its continuity. A spool that had been moved away, as the hint allows, was not missed at all.

**Fix.** A spool's break is committed to the mail file before the spool is deleted. A witness without its spool counts as a loss. So that a crash in a deletion is no alarm, a witness goes back to count 0 before its file goes.

**Cost.** One rename and sync for each deletion.
