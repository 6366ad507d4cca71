# A keyed message that failed as `unknown` can be shown after later ones, unless it went to a drop

    Status: open
    Test: SendsAndRequestsIT.aKeyedMessageIsWithdrawnFromAnAddress, which is expected to fail
    Found by: a model, while it mended the same for other messages

[A library withdraws its failed messages](unknown-message-is-overtaken.md), but none up to the last keyed one that went to a mailbox's address. If only one host has that, it can be shown after the sender's later ones. A program that first sends it again with its key keeps the order.

**The cause.** A full mailbox confirms a resend without storing it, if two hosts have the original. Another router might discard that original as withdrawn at the same time, and a confirmed message would be lost. An original in the drop is never relied on so.

**What is left to try.** A full mailbox could refuse such a resend when its original is in a series, but the socket promises to confirm it. Or it could first have the original picked, and a picked letter could be exempt from withdrawal.

Two more cases have no series at all. The replies to one stream may begin on the peer's own stream, which has no header of ours. And a program that is started again does not know what its last run had under way.
