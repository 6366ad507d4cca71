# An ack erased another router's stream with the same label

    Findings: new
    Status: fixed
    Test: HostedMailTest.anAckSparesAnotherRoutersStreamWithTheSameLabel
    Found by: a model testing stored mail, at bac96f4a

Readers at two routers each opened a stream labelled 1. The ack of one erased the `stored` answer for the other, which nobody had seen.

**Cause.** A stream was known by its label alone.

**Fix.** It is known by its writer too. `LabelOwners` settles at each `open` which stream a label names, and any other is shown under a label of the router's. So a reader whose label has collided gets its answer under another after it reconnects.

[An ack that is sent again](repeated-ack-erases-twins-mail.md) can still name the wrong stream.
