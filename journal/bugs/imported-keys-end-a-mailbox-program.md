# Importing lost keys ended a program that had opened its mailbox with `mailbox=True` alone

    Status: fixed
    Test: SendsAndRequestsIT.aMailboxIsOpenedAgainWithWhereItsMailWasKept, SendsAndRequestsIT.aMailboxWithHostsWaitsUntilItsRouterHasTheTokenAgain
    Found by: a model testing 54ab48fb, on real processes

A router came back with an empty disk, and the library [waited for its keys](reopened-library-takes-another-address.md). After `hollowmere keys import`, a program that had opened an existing mailbox with neither `hosts` nor `one_copy` ended, in Python and in Node, with `bad_request`: "A new mailbox must say where its mail is kept".

**The cause.** To that router the mailbox is new, and the library only repeated the program's `open`.

**The cure.** A mailbox that had no drop had one copy, so after that refusal the library asks for one. For a mailbox with hosts it logs the router's hint, and waits until somebody has opened the mailbox with its token.

**The cost.** With hosts, that is one more step for the operator. The reply to `open` could have given the library the token, but then whoever may use the socket, or reads a program's log, would have it too.
