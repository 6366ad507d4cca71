# A hidden router that listened on one address kept the well-known port

    Findings: K53
    Status: fixed
    Test: RoleTest.alsoIfItListensOnOneAddress
    Found by: a model reading the documents and the journal, at bac96f4a

A scanner can tell when a known port closes, and match that with an address that goes offline. Port 7470 stood for a secret one only in `0.0.0.0:7470`, and not in `--listen IP:7470`, which the guides show for relays. It now does at any address. Any other port is the operator's own choice, and is kept.
