# A library's later messages were shown before one that had failed as `unknown`

    Status: fixed
    Test: SendsAndRequestsIT.keyedMessagesOfUnknownFateLeadTheNextStreamToTheirMailbox
    Found by: a model testing 87b0fe6a9

In one run with faults, 26 messages to a drop failed as `unknown`, and were shown after the sender's later ones. The guide was given an exception for it.

**The cause.** One host had them in time. The later ones took a new stream, and a mailbox keeps no order between streams, except behind a keyed resend.

**The cure** uses that. The library keeps a keyed message that failed as `unknown`, and a copy of it leads the next stream to that peer, until one has a receipt.

**What is left.** A message without a key can still be overtaken, and so can the first ones to an address that has not yet shown itself to be a mailbox: a live address ignores keys, and would get the copy too.
Giving every message a key was rejected. Keys have a quota, which a busy mailbox would use up, and a program that repeats a failed message without a key would then always deliver it twice.

**The cost.** A keyed message stays in the sender's memory until it has its outcome, and up to 64 MiB of `unknown` ones for six days. A program that resends by itself sends them twice. One that can never pass, as on a line that has become too narrow, fails the peer's later messages for that long.
