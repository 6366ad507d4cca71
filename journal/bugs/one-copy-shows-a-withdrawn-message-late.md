# A mailbox with one copy showed a withdrawn message after later ones

    Status: fixed
    Test: MailboxStoriesTest.aFileTakesNoWithdrawnMessageThatTheNetworkHasHeldUp
    Found by: a model testing bcc6e46f, on real processes

**How it showed.** Two relays stalled for 4 s, and held a message. Its sender's router was killed and started, so it failed as `unknown`. The program's next message was `held` and shown. The relays went on, and the first was shown after it.

**Cause.** Only readers at hosts went by a [series](../decisions/series-of-streams.md), on the belief that nothing turns up late in a file. But the network can bring a failed message late, for as long as its deadline lasts.

**Cure.** `GroupCommit` remembers for two minutes what new streams have withdrawn, and begins no batch with such a message. So a file never has it, and nothing that is stored need be erased. The mailbox's search now holds messages up in this way too.

**What it costs.** A table of up to 16,384 series for each mailbox, which only streams that follow a failure fill. If more than that come while a message is held up, it can still be shown late.
