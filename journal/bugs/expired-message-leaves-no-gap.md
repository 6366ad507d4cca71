# A chat message expired unread, and nothing said so

    Status: fixed
    Test: ExpiredMailTest

**Found by** a model testing b664abbb, on real processes.

**How it showed.** A text and a member's removal expired unread. The same author's next text had no `gap`, and its reader went on writing to the removed member.

**Cause.** The chat knew only of gaps in a stream, and a stream ends with its run, or after seven idle days.

**Cure.** Each post names the last message that its sender has stored for that reader, with its date. If that date has passed, and its number has never come, the reader is told. `Losses` keeps the ranges of numbers that have come.

| option that lost | why |
| --- | --- |
| A missing number alone | Streams have no order among them, and a sender may erase a message before it has left |
| A flag that the previous message was stored | It may still be on its way, in another stream |
| The ranges that are kept for receipts | They leave out what was blocked or discarded, which would be called lost a month later |

**What it costs.** 16 bytes in each post, which is now of version 4. A chat of b664abbb shows such a post as a file, so both ends must be upgraded.
A message that another machine with the same keys has fetched is called lost here, if its sender has no receipt for it after its date.

**What remains.** If a later message is fetched first, the chat is closed before the earlier one comes, and that one then expires, nothing says so.
