# An ack is written only when it is certain what it means

## The problem

A reader may use a stream's label again, and may repeat an old ack of it. A use is recorded on two hosts, and one may lie, so only all three can tell that a label has had one stream.
[The first rule](mail-as-facts.md#the-hole-in-the-first-design) kept such acks working while a host was silent: the ack carried its label, hid its mail at once, and was void if an earlier use turned up.
The lab's search then found [three wrong answers](../bugs/label-reused-during-its-ack.md) in it: a repeat, a stream out of order, and a refused ack that erased. The model's judge had excused the first two. Its wait for the third host also [renamed keyed mail](../bugs/two-readers-see-two-copies.md) where no label was used twice.

## The options

| option | why, or why not |
| --- | --- |
| Mend the provisional acks, with a flag before each first answer as in Dekker's algorithm | Not built. It costs every answer two round trips, and cures only the repeat. The rule that lost is in `353d3c74` |
| **No provisional acks.** One under another connection's label needs three hosts, or is refused with nothing written. Each message has a `stream_id`, which `ack` always takes | Chosen. It held in the model at the first try |
| Show a message under its id whenever the third host is unheard | Not built. Released programs could then always acknowledge, but one that uses each label once would see a message under two labels, and might handle it twice |
| Take an ack to mean what its own connection has shown under that label | Not built. An old ack may be on its way as the new answer is shown, which [loses mail](../bugs/reused-label-is-renamed.md#the-proof). For the same reason `Client.ack(label, seq)` does not put the id in the label's place |
| Show all stored mail under the router's label | Not needed. It would be simplest, but breaks every mailbox's reader that asks anything, with all hosts up |

An ack is now a plain fact, so whether one reaches a place in a stream is a yes or no. No stream waits for a label, and no label depends on a clock's 6 s.

## What it costs

While a host is down, a program that acknowledges by its own label, on a later connection than the one that asked, gets `mailbox_unavailable`. The message stays, and is shown again. 4498513b took that ack, and could erase unread mail by it beside a liar.
The refusal comes after 10 s, or 2 s once the host is known to be silent, and acks that are queued behind it wait so long. Acks on the asker's own connection, and those by id, take one round trip to two hosts as before.

## Evidence

- **The model** holds in 39,000 seeds. Its judge no longer excuses the repeat or the disorder, lets no stream wait, wants a message's id to stay the same, and counts a refused ack for nothing. It fails if two hosts' word is taken, and under each of its other 27 mutations.
  It did fail 12 seeds at first, by a fault of the judge's: that asked at the reply, and not at the ack, whether the connection had chosen the label.
- **`RandomStoriesTest`** had no readers' labels at all. It now tells each seed a second time, with two labels that all connections share. 15,000 new seeds pass both ways, and it fails if two hosts' word is taken.
- **The lab's search** passes the six seeds that had failed by this, and 3,000 new ones from 3100000, in runs of 500 at each 10,000. Its judge excuses neither a liar's refusals nor full disks' repeats under a reused label any more, and checks ids.
- **On real processes,** `MailHostsIT` has an ack by label refused with a host dead, and one by id confirmed.
- Mail's main code has gone from 15,651 lines to 15,520.

## What is left

- The event's `stream` still changes when a label is used again. [No design avoids that](../bugs/reused-label-is-renamed.md) while released programs acknowledge by it. The `stream_id` does not change.
- Label facts stay, about 200 lines, since three hosts need something to list. Only the last option would delete them.
- An ack's entry keeps 8 bytes that are now 0. One that was stored as provisional, and never made final, is ignored, so its message is shown again.
