# While one host is down, restarts or a new host leave a newsroom closed

    Status: open
    Test: verify/promises/newsroom/record --only three_hosts_one_down_others_restart,a_host_is_added_while_one_of_two_is_down

A host that starts serves only once it has heard every other. So while one is down, two things fail that worked at 179b17f6 (T19). Both failures are explicit, nothing is lost, and they end when that host is back or replaced.

| story | 179b17f6's checker required | now |
| --- | --- | --- |
| One of three is down, and the other two restart in turn, with their own disks | A desk reads | "The servers of the newsroom that answer have restarted". A source can still write, to two disks |
| One of two is down, and a third is added, started and given the roster | A tip is confirmed | The same sentence, and no tip is taken: the new host counts as empty |

**How it showed.** [The check of every promise](../reviews/promise-checks.md), on seeds 31001 and 31004, and again at 469708a3. Both follow from [the store's design](../decisions/one-replicated-store.md), which counts such costs.
Nothing that these rules named has gone, so they were not changed.

**Since then,** a2ca865b lets a desk read from two hosts that have both restarted. The first story has not been run on it.

**What to try.** In the second story `publish` could advise `replace-host`.

**Since then** a desk reads from two hosts that have both restarted, and says that there may be more. `TruthfulnessTest` shows it, but the first story has not been run again on real processes. The second stands.
