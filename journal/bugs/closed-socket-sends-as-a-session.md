# Another user who knows a long SAM ID can send datagrams from it

    Findings: K52
    Status: open
    Test: AllowedUsersTest
    Found by: a model reading the documents and the journal, at bac96f4a

A datagram whose socket has closed has no owner, and is taken if it names a session's ID of 16 characters or more. An application whose long ID is fixed, and not random, can so have datagrams sent in its name. The stranger receives nothing.

**Tried.** Senders with an open socket [are now refused](any-user-could-use-the-proxy.md) whatever the ID. UDP carries no credentials, so the rest cannot be told from an honest client that closes its socket after each datagram.
To refuse both would cure it, and break unchanged I2P applications that do as docs/sam.md says, and gain nothing. A test of whether an ID looks random would refuse some that are. Neither was built.
