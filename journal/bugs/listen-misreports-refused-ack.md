# `listen --mailbox` said that a sender would get no receipt, who had one

    Findings: new
    Status: fixed
    Test: ClientCommandsIT

**How it showed.** Found by a tester of the clients. After a refused `ack`, `listen --mailbox` said "The sender will get no receipt". A mailbox gives the receipt when it stores the message.

**Cause.** One text served for both kinds of address.

**Fix.** For a mailbox it says that the message may be shown again. That costs nothing.
