# A failed message that one mail host has kept can appear later

    Findings: new
    Status: fixed
    Test: HostedMailTest

One host syncs a message in time and is cut off. The mailbox's router is killed before it can take the message back. The sender is told `unknown`. Nothing that had a receipt is lost, but once that host is back:

1. A reader that found the mailbox empty after the 60 s is shown the message. Promise 1 says that nothing is handed over so late, and with one copy it is not: `aFailedMessageThatAReaderHasNotFoundDoesNotAppearLater`.
2. If the sender has sent it again under its `key`, and that copy was shown but not yet acknowledged, the next run shows the first copy in its place. The reader sees one keyed message under two labels, so it cannot know it by `stream` and `seq`: `norDoesItTakeThePlaceOfItsResend`.

**Cause.** Hosts merge by union, and a later run cannot tell a parcel that had its receipt from one that had none. Of two parcels with one key, the earlier wins.

**Why it stayed open.** It was [the second way of another bug](hosts-keep-a-late-batch.md), which has two designs that lost. That bug was closed by saying that a message is handed over when any disk first has it. But a host's copy is no receipt, and no reader can see it, so the sentence asked less than the promise.

**Fix.** A run [closes the logs of earlier runs](../decisions/closing-a-writers-log.md), and pins a keyed message before it shows one that could still be overtaken. That entry says what it costs, and what is left.
