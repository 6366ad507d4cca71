# A stream that only repeated acknowledged mail withdrew nothing

    Status: fixed
    Test: MailboxStoriesTest.aStreamWithdrawsThoughItOnlyRepeatsAcknowledgedMail, WithdrawalsTest.soDoesOneThatBeginsWithARepeatOfAcknowledgedMail
    Found by: a model that tried to break [the cure for keyed messages](keyed-message-to-an-address-is-overtaken.md), on real processes

**How it showed.** Two messages failed as `unknown`. The first had a key, and had been read. Only one host had the second. The program sent the first again, which was confirmed, and its stream then ended. Its next message was shown, and after that the second.

**Cause.** A library takes any receipt as a sign that its stream's withdrawal is stored. But a repeat of acknowledged mail was confirmed without being stored, or was erased from the drop before a reader came to it.

**Cure.** If such a repeat begins a stream that withdraws others, it is stored. The sweeper leaves it until a reader has gone through it, and so has written the withdrawal.
The router could have written the withdrawal at once. That would also have erased the failed messages that are stored in time and only not read yet, which after a restart is most of them.

**What it costs.** That one repeat takes a round trip for its receipt, and room until a reader comes. Hosts that have no room for it still confirm it, and then record no withdrawal.
