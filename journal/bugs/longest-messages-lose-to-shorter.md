# On a narrow line, the longest messages fail beside a flow of shorter ones

    Findings: new
    Status: fixed
    Test: TransferTest

A destination keeps its line full with messages of 16 KiB to one peer. A message to another peer that needs more than half of the line for its whole time is refused with `no_capacity`, or is accepted and then fails.
No fault is needed. The failure is explicit, so promise 1 holds.

**How it shows.** Found by the second reader of [the cure for long messages that were passed for ever](long-message-passed-for-ever.md), on real processes. Each long message was sent when the last had its outcome.

| `--up-kbit`, and the long message | with admission switched off | before that cure | now |
| --- | --- | --- | --- |
| 500, 1,000 KiB | failed, failed (2 senders) | failed, refused (2 senders) | failed, refused (3 senders) |
| 300, 600 KiB | failed, failed | failed, refused | refused, refused |
| 500, 880 KiB | failed, delivered | delivered, refused | delivered, delivered |

So neither admission nor that cure caused it. In virtual time, 768 KiB arrive alone on 300 kbit/s, and not beside the shorter ones (`alsoIfItNeedsMoreThanHalfOfTheLine`, expected to fail).

**Cause,** by reading. Peers share the rate equally, whatever their messages' deadlines. `TransferAdmission` counts only what other peers have queued, and not what they will go on sending.
It also lets everything in until the second report of congestion. Which of the two let these messages in was not traced.

**To try.** Hold back new messages to other peers while an accepted one needs their share. One peer's long messages could then keep the others waiting.

## With the one controller

In [the one controller](../decisions/one-controller.md) a transfer is accepted only if all transfers will be sent before the first of their deadlines, so the flow of shorter ones now waits for the long one. Its test passes unchanged. Real processes were not run again.
