# A failed message that one mail host has kept can appear later

    Findings: new
    Status: open
    Test: HostedMailTest

One host syncs a message in time and is cut off. The mailbox's router is killed before it can take the message back. The sender is told `unknown`. Nothing that had a receipt is lost, but once that host is back:

1. A reader that found the mailbox empty after the 60 s is shown the message. Promise 1 says that nothing is handed over so late, and with one copy it is not: `aFailedMessageThatAReaderHasNotFoundDoesNotAppearLater`.
2. If the sender has sent it again under its `key`, and that copy was shown but not yet acknowledged, the next run shows the first copy in its place. The reader sees one keyed message under two labels, so it cannot know it by `stream` and `seq`: `norDoesItTakeThePlaceOfItsResend`.

A reader that must never act twice should put an id of its own in each message.

**Cause.** Hosts merge by union, and a later run cannot tell a parcel that had its receipt from one that had none. Of two parcels with one key, the earlier wins.

**Why it is open.** It was [the second way of another bug](hosts-keep-a-late-batch.md), which has two designs that lost. That bug was closed by saying that a message is handed over when any disk first has it. But a host's copy is no receipt, and no reader can see it, so the sentence asked less than the promise.

**To try.** For 1, a receipt that waits for a second write to two hosts, with parcels void unless some host has that write. It only moves the doubt to the second write, so a proof that no design passes may be the better aim. For 2, a note that is written before a keyed parcel is first shown, and that outranks position. That costs a write for each page of keyed mail that is read.
