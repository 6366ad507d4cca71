# Withdrawn messages were shown late, if they were stored with a keyed one

    Status: fixed
    Test: SendsAndRequestsIT.aKeyedMessageIsWithdrawnFromAnAddress
    Found by: a model testing bcc6e46f, on real processes

**How it showed.** A library sent a hosted mailbox one message with a key and two without. One host had them, and all failed. The two were shown after later mail.

**The cause.** Only the two were withdrawn. A letter is kept or discarded whole, by its first message.

**The cure.** [The keyed one is withdrawn too](keyed-message-to-an-address-is-overtaken.md), so a library's range begins just behind a receipt. The costs are there.
