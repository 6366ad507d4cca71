# A keyed message that failed as `unknown` could be shown after later ones, unless it went to a drop

    Status: fixed
    Test: SendsAndRequestsIT.aKeyedMessageIsWithdrawnFromAnAddress; MailboxStoriesTest.aResendNeedsRoomIfItsSenderMayWithdrawTheOriginal, whatHasMovedFromAFileIsNotWithdrawn
    Found by: a model, while it mended the same for other messages

[A library withdraws its failed messages](unknown-message-is-overtaken.md), but withdrew none up to the last keyed one that went to a mailbox's address. If only one host had that, it could be shown after the sender's later ones. So could [those that were stored with it](withdrawn-message-rides-with-a-keyed-one.md).

**The cause.** A full mailbox confirmed a resend without storing it, if two hosts had the original. Another router might discard that original as withdrawn at the same time, and a confirmed message would be lost.

**The cure.** Hosts no longer confirm a resend by an original that is in a series, just as they never did by one in the drop. A file still does, so a letter that has moved from one is never withdrawn. So the libraries withdraw every failed message.

**What it costs.** While hosts are full, a library's resend of unacknowledged mail fails with `peer_full`, where b664abbb confirmed it. It can be sent again once there is room, or once the reader has acknowledged the original. The socket's page now has that exception.

These would have kept that confirmation. They were weighed by reading.

| option | why it lost |
| --- | --- |
| Spare the original, by a pick, a fact or a higher version | Its predecessor may be discarded already. A reader then goes past that gap, and beside a liar its ack can cover a confirmed letter before it. Withdrawals are safe because they always take the end of a stream |
| Store the resend in the room that is kept for copies | Anybody could then use up the room for reading |
| Let the resend say that its original was never withdrawn | A program that is started again does not know, and that is what keys are for |

[Two more cases](failed-reply-is-overtaken.md) have no series at all.
