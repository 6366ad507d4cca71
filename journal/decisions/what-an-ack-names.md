# What an ack names

## The problem

[Only an ack erases mail](erasing-only-by-acks.md), but an ack is just a label and a `seq`, and may come on any connection at any router. The router guessed what it meant, from pins that were written late or never, and from a run's memory of labels.
A wrong guess lost mail, or showed it again. With the real `Mailboxes` in it, and no exception, `MailSearchTest` failed in 26 of 150 seeds: 7 losses and 19 showings after an ack. (The model was corrected afterwards, and a few of those may have been its own errors.)

## The rule

**What a name means is on record at the hosts before a reader can use it.** A name that may mean two things erases nothing, and says so.

- All runs show the same copy of a keyed message. They agree on it by Disk Paxos, with one ballot for the whole mailbox, so a page of mail takes one write.
- The other copies are *detached* from their streams before anything behind them is shown. An ack names all the rest. If hosts have no room for that record, that one stream waits, until there is room or the original is acknowledged.
- A detached copy whose original has gone is shown under a label of its own. So no old ack reaches it.
- A pin has its stream, so an ack still finds the key of a message that has expired or been taken back.
- A reader's label is stored with the connection that chose it, and erasing its mail leaves a record for eight days.

Only detaching guards against loss. Agreement only prevents repeats, so mail is still shown if hosts refuse the pins.

It replaced: the pin after 250 ms, with its queue and timer; the pin while a parcel "may be overtaken"; the spared lists in notes; the two meanings of an ack, by whether its connection had been shown the message; and each run's memory of 4,096 labels.

`verify/models/repeats.pml` holds in 165,676 states, and fails without each of five safeguards. It was written after the code.

## Options that lost

None was built.

| option | why |
| --- | --- |
| Hold a stream at a repeat until its original is acknowledged | It needs no record at all. But a reader that reads to the end before it acknowledges would wait for ever. It is kept for full hosts |
| Detach, and have no pins | Two runs still choose differently, and the ack of one reader spares what the other has hidden |
| Pin before showing, with no ballot | Two runs at once each pin their own, and a third cannot tell which was shown |
| Show the lowest position once no lower can turn up | That is a minute's wait |
| Have the ack echo a token of its showing | It costs no round trip, but no program that exists sends it |
| A reader's label holds only on its own connection | It rules out every collision, and breaks "the same `stream` and `seq`" for each reader that restarts |

## What it costs

Simulated, in the lab's `World`, whose round trip takes about 0.9 s. Each figure is the range of three seeds' means over 20 short messages by address, in seconds. It includes [the cost of three signatures](../bugs/liar-voids-stored-mail.md).

| | before | now | before, a host down | now, a host down |
| --- | --- | --- | --- | --- |
| until the receipt | 0.87 to 0.93 | 1.00 to 1.04 | 0.96 to 1.00 | 2.30 to 2.37 |
| until a keyed message is shown | the same | 1.88 to 1.93 | the same | 3.28 to 3.32 |
| the run's first such message | 0.84 to 1.12 | 5.28 to 5.87 | 0.99 to 1.10 | 5.29 to 5.50 |

- A run's first keyed message waits for a ballot and a listing of the newest keys. Two readers at once take the ballot from each other.
- Each run pins the unread keyed mail again: 68 bytes a message. Hosts allow a tenant twice the upkeep for that, and see when keyed mail is read.
- Erasing mail with a reader's label takes two round trips, where it took one.
- A router of bac96f4a cannot read the new records, and takes the mailbox offline. That is meant: it would take a detached copy for acknowledged.

## What was left

- A keyed message that was shown while hosts refused pins could be [shown again after its ack](../bugs/unpinned-copy-comes-again.md). Its stream now waits for that ack.
- Seed 40397 failed through the story's fault. Two connections at once were each shown another stream as 2, and one sent the other's ack, which is the very request that acknowledges its own.
  The story meant to leave such acks out, but went by when the connections opened. It now goes by when the label was first shown.
