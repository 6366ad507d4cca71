# A library's later messages were shown before one that had failed as `unknown`

    Status: fixed
    Test: WithdrawalsTest, SendsAndRequestsIT.aMailboxIsToldWhichMessagesHaveFailedSinceTheLastReceipt
    Found by: a model testing 87b0fe6a9

In one run with faults, 26 messages to a drop failed as `unknown`, and were shown after the sender's later ones.

**The cause.** One host had them in time. The later ones took a new stream, and a mailbox kept no order between streams, except behind a keyed resend.

**The first cure** had the libraries make that resend by themselves; ddc8b6ed has the code. It [showed messages twice](library-resend-is-shown-twice.md), and [blocked a mailbox](failed-keyed-message-blocks-its-drop.md), so it was undone.

**The cure.** The next stream [says which messages have failed](../decisions/series-of-streams.md). The reader records that on two hosts before it shows the stream, and discards those that turn up later. [Two cases are left](failed-reply-is-overtaken.md).

**The cost.** Such a message used to arrive late, and now does not arrive. Its sender was told `unknown`. The first message after a failure is shown one round trip later, and a header has 24 bytes more.
