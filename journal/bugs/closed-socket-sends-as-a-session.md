# Another user who knew a long SAM ID could send datagrams from it

    Findings: K52
    Status: fixed
    Test: AllowedUsersTest, AllowedUsersIT
    Found by: a model reading the documents and the journal, at bac96f4a

A datagram whose socket has closed has no owner, and was taken if it named a session's ID of 16 characters or more. Unchanged I2P applications do not know that an ID is a password, and some have a fixed one.
It was first thought that the stranger gains nothing. But by sending to a destination of their own, they learn which address this machine has.

**Fix.** Such a datagram is dropped, with a line in the log, unless the router has `--allow-user '?'`.

**What lost.** UDP carries no credentials, so nothing tells the stranger from an honest client that closes its socket after each datagram. A test of whether an ID looks random would pass a fixed one that does.
Refusing them only once a session has been seen to keep its socket would leave the time before its first datagram.

**Cost.** Such a client needs that option.
