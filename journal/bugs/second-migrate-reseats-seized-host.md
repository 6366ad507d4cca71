# Migrating the hosts' roster gave a seized host its seat back

    Findings: new
    Status: fixed
    Test: MigrationTest.migratingTheHostsRosterKeepsASeizedHostOut
    Found by: a model testing operators' and sources' tools, at f14d457b

**How it showed.** After `migrate`, a host was replaced with `--seized`. `publish` then said to migrate the hosts' roster instead. After that the seized host served, and confirmed tips.

**Cause.** The second migration kept the first one's dismissals, and none of its seatings.

**Fix.** It keeps each seating whose seat has the same host in both. A seized host that has another seat is replaced again, and `migrate` names the keys to start. It costs nothing.

**Limits.** A journalist who was added in between must be added again, as the printed list shows. So must a retired host be replaced again, if its seat differs.
