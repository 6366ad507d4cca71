# Importing lost keys ends a program that opened its mailbox with `mailbox=True` alone

    Status: open
    Test: SendsAndRequestsIT.aMailboxIsOpenedAgainWithWhereItsMailWasKept, which is expected to fail
    Found by: a model testing 54ab48fb, on real processes

A router came back with an empty disk, and the library [waited for its keys](reopened-library-takes-another-address.md). The guide said that it goes on after `hollowmere keys import`. A program that had opened an existing mailbox with neither `hosts` nor `one_copy` ended at that moment, in Python and in Node, with `bad_request`: "A new mailbox must say where its mail is kept". Programs that gave one of them went on, as did live names. The guide now says so.

**The cause.** To that router the mailbox is new. The library repeats the program's `open`, and was never told where the mail was kept. It must not guess `one_copy`, since the mail may be at hosts.

**What is left to try.** The reply to `open` could say where the mail is kept, and the libraries could repeat that, as they do `publish`. The test asks this of a scripted router, for one copy. For hosts, the reply would have to give the program their token.
