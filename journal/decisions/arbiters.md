# Arbiters for hosts that have no room to catch up

**The problem.** A host serves once it has copied all that the others have. If one has more than the two others have room for, [the group stays closed](../bugs/full-hosts-never-open-again.md), and only a reader could free room.

| option | result |
| --- | --- |
| The largest host erases what neither other has | That is mostly failed mail. But it is also what a confirmed letter looks like beside one old disk |
| A full host serves without the rest | The two full ones would then make a read together, which can lack a confirmed record. The model fails with `ARBITERS_MATCH` |
| It counts only together with the host that serves | That host may have been cut off while the two others confirmed a record, and the full one may have an old disk. The model fails with `ANY_PRIMARY` |
| It asks that host about each record that it has no room for | Safe, but each pass would list all that it lacks |
| Clients count any host that is catching up beside one that caught up in the same view | It changes every restart, and lets a liar hide mail beside any old disk. Not built |
| **It counts only with a host that has caught up in the present view, and only once both others lack room** | Chosen |

A host that has caught up in a view has all that was confirmed before it. Within the view, two hosts that have not caught up confirm nothing together. So every confirmed record is on that one host, and any second answer will do to show that the view still stands.
Clients need no change: an arbiter leaves the third host's run out of its view, as a host does with [a run that it doubts](../bugs/split-group-gives-no-warning.md). If the largest host caught up earlier, it begins a new run, which reuses all the rules of catching up and of breaks.

**Evidence.** `seats-arbiters.pml` holds in 126,449 states, and with three starts in 25,046,916, with [the rule for an empty disk](../bugs/empty-arbiter-closes-the-group.md), both among four machines and with no liar. The store's search has stories with cramped hosts, liars among them.

**What it costs.** A primary that lies can hide a record, if its arbiter's disk is an old one and the third host is catching up too. The reader is told of a break, and nothing is erased on such a read. The first version took the primary's word for both the third host and the break, so one liar could have done that unwarned. A newsroom has no arbiters, since its clients conclude things from one serving host.
