# Hosts that have all lost their disks say that they have caught up

    Findings: new
    Status: fixed
    Test: PublicationTest

It takes an empty disk at every host, or at the only one. So copy the folder `newsroom` to a host's new machine, and move one host at a time.

**How it shows.** Found by a tester of the operator's tools, on real processes. It is what remains of [the steps for a new machine](new-machine-gives-up-last-copy.md).
An only host starts on an empty disk, and its `status` asks for the old one. After `publish --abandon` it says that it has caught up, and has no mail, against T14: `theOnlyHostDoesNotSayThatItHasCaughtUpWithoutItsMail`.
Two hosts that start empty together say so without asking. Desks and sources are warned, but the operator may by then have wiped the last copy.

**Cause.** A host has caught up when it has what the other hosts have. With only their keys, they look like the hosts of a new newsroom.

**What is left to try.** Nothing was built. `publish` could warn when no host has a stored roster, but that is also so at the first publication, and the administrator's folder does not record whether there has been one.
A host cannot simply never catch up: if the disks are really lost, T17 asks that the newsroom opens again.

## On the store

All of the above is about the hosts of `179b17f6`. On [the store](../decisions/newsroom-on-the-store.md), a disk that has never caught up gives nothing, so empty hosts stay closed, and ask for their old disks. The first `publish` founds the group, and records that in its file. After that only `--accept-loss` opens them, and readers are warned:
`theOnlyHostDoesNotSayThatItHasCaughtUpWithoutItsMail`. A copy of the file from before the first `publish` can still found the group again, but only within 35 days of `init`.
