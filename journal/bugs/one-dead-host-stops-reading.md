# While one host is down, restarts or a new host leave a newsroom closed

    Status: fixed
    Test: verify/harness/run newsroom --only three_hosts_one_down_others_restart,a_host_is_added_while_one_of_two_is_down

A host that starts serves only once it has heard every other. So while one is down, two things fail that worked at 179b17f6 (T19). Both failures are explicit, nothing is lost, and they end when that host is back or replaced.

| story | 179b17f6's checker required | now |
| --- | --- | --- |
| One of three is down, and the other two restart in turn, with their own disks | A desk reads | "The servers of the newsroom that answer have restarted". A source can still write, to two disks |
| One of two is down, and a third is added, started and given the roster | A tip is confirmed | The same sentence, and no tip is taken: the new host counts as empty |

**How it showed.** [The check of every promise](../reviews/promise-checks.md), on seeds 31001 and 31004, and again at 469708a3. Both follow from [the store's design](../decisions/one-replicated-store.md), which counts such costs.
Nothing that these rules named has gone, so they were not changed.

**Cure of the first story.** a2ca865b let a desk read from two hosts that have both restarted. On real processes that still failed (seed 43003): the tip was provisional, and neither host listed it.
A host now lists such a tip once it has copied from one that served, since its roster is then as good. The unchanged story passes (seed 43007). If both restart at once, the tip still waits for the third.

**Cure of the second.** A source who consents may [write to one host](../decisions/writing-to-one-host.md). The story passes (seed 43003). The tip is taken, but is not called confirmed, as it was at 179b17f6. `OneHostTest` has both cures.
