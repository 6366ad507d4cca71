# One hostile host can have a `stored` message made void

    Findings: K35
    Status: open
    Test: MailSearchTest.aHostThatSignsForAMessageAndDeniesItCannotHaveItMadeVoid
    Found by: a model reading the code, at bac96f4a

A host signs for a parcel and then denies it. The other signer is cut off before the third has copied it, and a new run [closes the log](../decisions/closing-a-writers-log.md). The parcel is made void when the honest signer returns. The test shows that in virtual time. No cure has been built.

| option | its price |
| --- | --- |
| Make void only what all three hosts were heard to lack | With no liar at all, a failed message can appear long after its 60 s, as three tests of `HostedMailTest` forbid |
| Unless all three have signed, write the parcel again as *kept* before the receipt | It rules out both. Every receipt waits for the slowest host, or for a second round trip. A late second write needs a void that outranks *kept*. It must be judged under the plan `surge` |
