# One hostile host can have a `stored` message made void

    Findings: K35
    Status: fixed
    Test: MailSearchTest.aHostThatSignsForAMessageAndDeniesItCannotHaveItMadeVoid
    Found by: a model reading the code, at bac96f4a

A host signs for a parcel and then denies it. The other signer is cut off before the third has copied it, and a new run [closes the log](../decisions/closing-a-writers-log.md). The parcel is made void when the honest signer returns. The test shows that in virtual time. 

| option that lost | its price |
| --- | --- |
| Make void only what all three hosts were heard to lack | With no liar at all, a failed message can appear long after its 60 s, as three tests of `HostedMailTest` forbid |
| Unless all three have signed, write the parcel again as *kept* before the receipt | It rules out both. Every receipt waits for the slowest host, or for a second round trip. A late second write needs a void that outranks *kept*. A long message would cross a thin line twice |

**Fix.** Both the loss and the late showing are ruled out. A receipt follows three signatures, or else a second, short write: the writer's *signed list*, which outranks a closing. A parcel that a closing excludes is only hidden, until all three hosts have said that they have no list with it.
`verify/models/closing-liar.pml` holds, and fails without either half. Floors had the same fault after two days, and now need all three hosts too.

**Cost.** A receipt waits for the third host for up to half a round trip. While a host is down or slow, or the way is congested, it takes a second round trip. [The figures](../decisions/what-an-ack-names.md#what-it-costs) are with those for pins. Tombstones are not compacted while a host is down.

**Withholding.** While the honest signer was silent, a liar could [withhold a parcel](twin-reader-skips-a-message.md), or the record that a copy is detached. An ack from beyond it on a later connection then erased a message that its reader did not mean.
A second model reproduced both at ca6302b1, in `MailboxStoriesTest`. Every copy that a reader goes past now has a pin or is detached. So an ack that passes over one with neither asks all three hosts, and fails while one is silent.

**[What a liar can still do](liar-splits-an-election.md):** withhold both the winning pin and the detaching of a copy whose own pin was outbid, as when two routers chose at once. To prevent that, every ack of keyed mail on a later connection would need all three hosts. Parcels of bac96f4a have no signed list.
