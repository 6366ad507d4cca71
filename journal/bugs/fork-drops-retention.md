# A forced spare folder dropped a hiring or a retention, and nobody was told

    Findings: new
    Status: fixed
    Test: SpareFolderTest

**How it showed.** The retention is raised to 90 days, and two hosts confirm a reply. An older spare is renewed, and forced on a host with an empty disk. After 40 days the source was shown no reply, though both hosts had it.
In the same way a retention of 7 days went back to 30, and a new journalist was out of the roster, with their replies. No host warned.

**Cause.** [Forks](spare-removal-undoes-another.md) were noticed only by removals and added hosts.

**Fix.** Hirings and changes of the retention are listed too, so hosts warn and `publish` refuses. The shorter retention holds, and the longer counts as a former one, so its mail is still looked for.
A hiring does not hold, and `adopt` names those to add again. Whoever signed the spare saw no such journalist, and may have counted on their being out, for example after a stolen laptop.

**Cost.** Two more kinds of change in a roster of version 3, whose list of 128 fills sooner. It shows when each journalist was added.

**Rerun.** Three tests, which failed before. Not on real processes.

**Attacked.** Hosts erase by the date in each item, so a shorter retention erases nothing that they have confirmed. But readers stop looking by the former retention, and a second reader got that wrong
[through `adopt`](adopt-wrong-retention.md) and [through a spare that shortens it](old-spare-shortens-retention.md).
