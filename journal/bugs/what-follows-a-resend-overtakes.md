# What follows a resend can be shown before its original

    Findings: new
    Status: fixed
    Test: ResendOrderTest.whatFollowsAResendIsShownAfterItsOriginal, MailStories.whatFollowsAResendIsShownAfterItsOriginal, MailSearchTest.storiesOfResendsThatAFileDidNotStore, ReadingTest.aStreamThatOnlyWaitsBehindThemKeepsItsOrder
    Found by: a run on real processes, for 9 keys in 38,000 sends, at 602ed1e39 and a5ca5c51e

**How it shows.** A sender sends a keyed message on one stream, sends it again on a second, and then another message. The reader is shown that last one first, in the run by up to 45 s. Nothing is lost or repeated, and the messages that each stream shows are in order.

**Causes,** as the code was. Neither needs a fault.

1. **A known resend is not stored.** If two hosts have the original, the mailbox confirms the resend and leaves a hole in `seq`. Nothing then says that the next message must wait. So it overtakes whenever the original's stream waits, as for a picked copy in the drop. The test shows this, with a sender who keeps its order.
2. **Picks that wait for each other.** The reader [goes past one repeat](../../docs/protocol/mail.md#rules). That cannot be avoided for one stream of the cycle, but `Reading.giveUpDeadlock` may choose a stream that only waits behind it.

**No search judged it.** `MailModel.checkOrder` skipped every keyed predecessor. The random model stores every resend, and its judge excuses whatever the design says that it went past.

**Cure.** Hosts are now offered every resend whose key is not done, as in the model, and the reader follows the waits into the cycle before it goes past anything.

The first try simply deleted the check for originals. A full mailbox then refused a resend of what it had, which two stories forbid. So that check now follows a refusal for lack of room, and the stream ends there. A resend by address takes room more often than it did.

**The cure left files out, wrongly.** The guess was that a file shows its mail in the order in which it came. But after a start, a letter behind an erased one and a hole in `seq` waits until the file has been asked about that, and after a move any stream can wait. So a file now stores resends too, which deletes a special case.

**The judge now has the rule.** Before a message is shown, each keyed one ahead of it on its stream must have been shown on that connection in some copy, or be acknowledged or expired.

| code | stories | failed by that rule |
| --- | --- | --- |
| fe39cb7e with its cure (de0ded35) reverted | 360 | 28 |
| fe39cb7e | about 3,000 | 11 |
| with resends stored in files, and no allowance for a liar | 8,400, among them the same | 8, all as in the second case below |

**What is left,** and what the judge allows:

1. Streams that have the same keys in different orders. One goes ahead, which the socket's page says.
2. One host lies while another is silent, an ack has passed a resend, and the message has been shown before. The liar hides the resend's skip, so the ack seems to name the message, which is withheld until the third host is heard. What follows it is shown meanwhile.
   The reader sees just what it would if one host were down and the message acknowledged. To wait there would stop every stream with keys while any host is down, and to show the message would repeat acknowledged mail. Its first showing was in order.
   A second reader agreed that this holds for today's records, and only for those: an ack that named its own skips would tell the two apart, unless it came from a connection that was not shown the stream. That was not built, so this is a choice.
   The judge's allowance is wider than the limit, since it does not ask whether a host is silent.
3. A resend that an earlier release confirmed without storing it. Nothing records its place.

**Behind an ack (K70).** The reader was shown the original and then a message behind the resend, and acknowledged only the latter. Another connection could then get the rest of that stream before it got the original again (seed 3700014, one in about 15,000, with no liar).
That was first left as a choice, on the wrong guess that a cure costs every connection a round trip. The skip is listed with the ack anyway. The stream only overtook when its later letter was met before the resend's, since the ack made that look finished.
A letter now waits for an earlier one that has a skipped copy of unread mail (`ReadingTest.whatFollowsAResendWaitsForItsOriginalBehindAnAckToo`), and the judge allows the old order only beside a liar.

**A resend in the place of its original.** With other draws, `ResendOrderTest` showed one more way. An original that had no pick yet waited for its stream, and its resend on another stream was picked and shown at once, ahead of all that the original follows. The judge looks only at the stream of the copy that is shown, so it passed that.
A copy now waits for an earlier one that waits, as it would for a pick (`ReadingTest.aResendDoesNotTakeThePlaceOfAnOriginalThatWaitsForItsTurn`). If the resend is met first, it is still the one that is shown.

A listing is no snapshot, so one that is under way from before the skip until after the ack can still miss the skip.
