# An ack under a reader's label was ignored if only another router had shown the message

    Findings: new
    Status: fixed
    Test: HostedMailTest.anAckUnderAReadersLabelCountsIfOnlyAnotherRouterHasShownTheMessage
    Found by: a model reading the code, at 9300dcf1

The reply was `ok`, and the message came again.

**Cause.** A run kept its own mail from such an ack until it had shown it, since the ack might be a late one for an earlier stream with that label. And a connection looked up labels only at its `open`.

**Fix.** [Hosts remember used labels](../decisions/what-an-ack-names.md), and such an ack asks them afresh. If there was no earlier stream, it counts. If there was, it gets `bad_request`. It costs a listing of the notes.
