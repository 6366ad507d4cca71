# Full hosts refused the release that would have made room

    Findings: new
    Status: fixed
    Test: OverdueStoriesTest.hostsThatAreDownToTheirReserveTakeARoster
    Found by: a model testing operators' tools, at ca6302b1

**How it showed.** Every disk was down to its reserve, with overdue mail that no desk could open. `publish` could not store the release.

**Cause.** Only tombstones and floors could use the reserve.

**Fix.** Entries of the roster can too, down to 1 MiB. So a removal also reaches a full disk.

**What it costs.** A few hundred bytes of the reserve for each entry. Only the root key can sign one.
