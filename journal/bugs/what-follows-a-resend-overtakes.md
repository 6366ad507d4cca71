# What follows a resend can be shown before its original

    Findings: new
    Status: fixed
    Test: ResendOrderTest.whatFollowsAResendIsShownAfterItsOriginal, ReadingTest.aStreamThatOnlyWaitsBehindThemKeepsItsOrder
    Found by: a run on real processes, for 9 keys in 38,000 sends, at 602ed1e39 and a5ca5c51e

**How it shows.** A sender sends a keyed message on one stream, sends it again on a second, and then another message. The reader is shown that last one first, in the run by up to 45 s. Nothing is lost or repeated, and the messages that each stream shows are in order.

**Causes,** as the code was. Neither needs a fault.

1. **A known resend is not stored.** If two hosts have the original, the mailbox confirms the resend and leaves a hole in `seq`. Nothing then says that the next message must wait. So it overtakes whenever the original's stream waits, as for a picked copy in the drop. The test shows this, with a sender who keeps its order.
2. **Picks that wait for each other.** The reader [goes past one repeat](../../docs/protocol/mail.md#rules). That cannot be avoided for one stream of the cycle, but `Reading.giveUpDeadlock` may choose a stream that only waits behind it.

**No search judges it.** `MailModel.checkOrder` skips every keyed predecessor. The random model stores every resend, and its judge excuses whatever the design says that it went past.

**Cure.** Hosts are now offered every resend whose key is not done, as in the model, and the reader follows the waits into the cycle before it goes past anything. A file needs neither, since it shows mail in the order in which it came.

The first try simply deleted the check for originals. A full mailbox then refused a resend of what it had, which two stories forbid. So that check now follows a refusal for lack of room, and the stream ends there. A resend by address takes room more often than it did.

**What is left.** One stream of a cycle still goes ahead, which the socket's page says. `MailModel` should require that a keyed predecessor was shown or acknowledged, unless its sender's streams have the keys in different orders. The run on real processes has not been repeated.
