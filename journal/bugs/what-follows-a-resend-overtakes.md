# What follows a resend can be shown before its original

    Findings: new
    Status: open
    Test: ResendOrderTest.whatFollowsAResendIsShownAfterItsOriginal (expected to fail)
    Found by: a run on real processes, for 9 keys in 38,000 sends, at 602ed1e39 and a5ca5c51e

**How it shows.** A sender sends a keyed message on one stream, sends it again on a second, and then another message. The reader is shown that last one first, in the run by up to 45 s. Nothing is lost or repeated, and the messages that each stream shows are in order.

**Causes.** There are two, and neither needs a fault.

1. **A known resend is not stored.** If two hosts have the original, the mailbox confirms the resend and leaves a hole in `seq`. Nothing then says that the next message must wait. So it overtakes whenever the original's stream waits, as for a picked copy in the drop. The test shows this, with a sender who keeps its order.
2. **Picks that wait for each other.** The reader [goes past one repeat](../../docs/protocol/mail.md#rules). That cannot be avoided for one stream of the cycle, but `Reading.giveUpDeadlock` may choose a stream that only waits behind it. This is from reading.

**No search judges it.** `MailModel.checkOrder` skips every keyed predecessor. The random model stores every resend, and its judge excuses whatever the design says that it went past.

**Next steps.**

1. Have `MailModel` require that a keyed predecessor was shown or acknowledged, unless its sender's streams have the keys in different orders.
2. Store a resend unless its key is done. That deletes `Ledger.originalOf` and `notOnTwo`. The cost is that a resend takes room and a key, so a full mailbox refuses one that it could have confirmed. The branch `store-resends` has a first try.
3. In a deadlock, follow the waits to a stream that is in the cycle.
