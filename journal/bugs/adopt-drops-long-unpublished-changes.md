# `adopt` drops a spare's new host or retention that stayed unpublished for years

    Findings: new
    Status: fixed
    Test: SpareFolderTest

It takes a spare that is over 128 changes behind, and a change of its own that is older than the other copy's last 64. So publish what you sign, and check the list that `adopt` prints.

**How it shows.** Found by the author of [the cure for newer changes](adopt-takes-new-changes-for-forgotten.md), and shown in one process by its second reader. The spare adds a host, the stick then signs 132 renewals, and the spare adopts.
The host is left out and is not named, though the guide says that both copies' new hosts are kept: `adoptKeepsAHostThatWasAddedBeforeTheOtherCopyFilledItsList`. By reading, so is a shorter retention. No mail is lost, since that host was never in use.

**Cause.** A full list does not show whether it never had an old change, or has forgotten it. The spare is the same as if the stick had added that host and later removed it.

**What is left to try.** Nothing was built. Keeping every such change would bring back hosts that were removed, perhaps as seized: `butBringsBackNoHostWhoseRemovalThatRosterHasForgotten`.
A folder could record which rosters it signed itself, but a copy of the folder would have that record too. `adopt` could name each host that it drops.

## On the store

All of the above is about the hosts of `179b17f6`. On [the store](../decisions/newsroom-on-the-store.md) there is no `adopt`, and no bounded list. Seatings and dismissals merge by union, however old: `adoptKeepsAHostThatWasAddedBeforeTheOtherCopyFilledItsList`. A spare's retention that does not hold is reported.
