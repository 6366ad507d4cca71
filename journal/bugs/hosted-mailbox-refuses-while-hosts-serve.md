# A mailbox refuses mail, and blames its hosts, while all three serve

    Status: fixed
    Test: HostedMailTest, PiecesTest

Senders get `mailbox_unavailable`, and the owner reads "Fewer than two mail hosts answer". Every failure is explicit, and nothing confirmed was lost. R13, R15, R16 and R45 are broken, and so is R63.

**How it showed.** [The check of every promise](../reviews/promise-checks.md), at 469708a3, seed 31101, once. Eight plans shared eight cores, which were about 70% busy. The checker stalled for 2 s in `clocks` and 6 s in `surge`.

- **In `clocks`**, one mailbox confirmed nothing that was sent after 2.5 s, and at 32 s failed about 60 messages together. The first fault came at 15 s. No host was down, and each said `serving` at every look.
  The plain destination on the same router took mail throughout. The lines had 20 ms of delay, and 2 packets in 100 were echoed or garbled.
- **In `surge`**, 1,574 of 2,785 ordinary messages failed, 634 of them as `mailbox_unavailable`. No host was ever down. With one copy, at 8909c2be, 736 of 2,825 had failed, on another seed, and earlier commits failed at most 7 in 100.
  Two restarted mailboxes refused their readers after 42 s, although they were giving receipts.

**Cause,** from the record of that run. The first message that was not confirmed had 20,000 bytes, and was sent at 2.1 s. Writes of up to 32 KiB shared one stream to each host, with the acks and the probe.
To the streaming layer of that time, anything over four datagrams was a transfer, and [reports of queues](false-queues-slow-a-destination.md) could slow a destination's transfers to 2,000 bytes a second. Three copies of 20,000 bytes then take 30 s, which is the stall:
the message was stored, and shown at 36 s. (The rate itself was not recorded.) Everything behind it waited, and the probe gave up after 25 s and blamed the hosts.
In `surge`, a reader's `open` waited for the notes, on one stream with pages of 256 KiB.

**Fix.**

- Nothing on the stream for short calls is a transfer. It carries up to 16 KiB a call, in pieces of four datagrams, and the notes come on it.
- Short mail shares neither a batch nor a place in the pipeline with long mail.
- Silence counts against a host only if congestion does not explain it. Otherwise the mailbox goes on taking mail, and its owner reads that the way to the hosts is congested.
- An `ack` is answered after 52 s at most, while its write goes on. Behind another, it could have waited for 100 s.

**Tests.** `shortMailDoesNotWaitForLongWritesThatAreHeldUp`, `aFullLineIsNotBlamedOnTheHosts` and `noPieceOfAShortCallIsLongEnoughToCountAsATransfer`.
The plan `clocks` then kept every rule with the same seed, though the streams' congestion control had been replaced meanwhile too.
