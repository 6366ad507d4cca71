# Mailboxes on the store

**The problem.** A mailbox had one copy. R30 broke in every plan that gave its router an old or empty disk, and [a mirror had failed](../bugs/mailbox-one-copy.md): it either confirmed alone, or broke promise 4.
Its own storage was 1,114 lines, and over thirty bugs had been found in them. [The protocol](../../docs/protocol/mail.md) says what was built.

**The choice that made it possible** is not technical. Promise 4 now lets a mailbox answer with a refusal. Everything that had been proved impossible assumed a receipt from any half of the network.

## The mechanism

A run of a mailbox begins knowing nothing, and trusts no disk of its own. It writes under a random name, so it needs no next number from anywhere. Three things follow.

- **Storing reads nothing.** A mailbox of any size takes mail as soon as its hosts answer.
- **A key is stored inside its message,** and moves to a record of keys only when that message is acknowledged. Repeats are left out when mail is *read*. So no disk can have a key without its message, which was [the torn copy's way to lose mail](../bugs/torn-copy-confirms-lost-mail.md), and the late batch's.
- **Two routers with the same keys write side by side,** and neither can void what the other confirmed.

One copy is the same code over a file. What is left of its own is the witness, and the second commit.

## Options that lost

None of these was built. Each fell to an argument, which is given so that it can be checked.

| question | option | why not |
| --- | --- | --- |
| Order | One log with epochs, each sealing the one before, as in BookKeeper | Hosts do not fence. An old router that is still up would go on confirming into a sealed epoch |
| Records | One for each message | Two signatures and two rows at three hosts for each: by the store's own figures, over a core at 5,000 a second. It would erase each message at its own ack |
| | One for each batch, whatever the streams | One unread stream would keep all the others' mail on the hosts |
| | Write the rest anew at each partial ack | A reader that waits for each ack would upload up to 256 KiB a message. One copy does it, with parcels of 8 KiB |
| Gaps | Several batches of a stream on their way, each naming the one before | The reader must tell a predecessor that never came from one that was erased long ago, and a mistake there drops confirmed mail. It would save a busy stream half a round trip |
| Keys | The key as the record's id, so that hosts refuse repeats | One host's "I have it" does not show that the first is durable. And taking back a late message would swallow its resend |
| | Look the key up before storing | A second round trip for every keyed message |
| | A record for each key, expiring after 8 days | A repeat that waits unread for longer would be shown |
| | All keys in the heap | 33 million at the default quota. They are in a temporary SQLite file, which is rebuilt at each start |
| Tombstones | They expire | A disk that is older brings read mail back. Floors cost one record a box, for ever |
| | In the same box as the mail | A reader would page through two days of them, 600 a round trip |
| `as` | A new field of `Event.Delivered` | It would break every Java program that takes the record apart |
| One copy | Sealed too | The key is on the same disk, and `keys delete` promises that mail outlives a lost key |
| | The store's first local mode: a folder, with tombstones, and a write that may be split | A migration needs one rename, and the second commit needs the first to be whole |

## Wrong guesses

- **That a second is fine enough to order runs.** Two runs that began in the same second were ordered by their random names, and a repeat was then shown in place of its original. One copy now begins above the newest that its file has.
  With hosts, mail of different runs is ordered by the network's time, so it can be swapped if that goes back across a restart. Within a stream it cannot.
- **That a refusal needs taking back like any failure.** A flood at a full mailbox would have left a tombstone for each message.
- **That a file which is refused can be deleted afterwards.** That was the first cure for [a refused `open`](../bugs/refused-open-leaves-a-mailbox.md). Now the tunnels come first, and the files after.
- **That a reader could fetch its pages from the hosts each time.** Five of six fault plans broke: every page came three times, reads held up writes on the one stream, and one slow call closed the mailbox.
  Now the oldest records stay in memory, reads and long writes have their own streams, and only a probe closes a mailbox.
- **That a failed batch can be taken back with tombstones.** A second reader showed twice that one could erase the message which a later run had confirmed a resend by. A parcel is now only made void, which *kept* outranks.
  The same reader found that a silent host could bring back read mail, that a move to hosts which knew the mailbox never ended, and that two replacements at once closed the group.

## Measured

[Later figures](hosted-mail-on-a-thin-line.md) replace these.

| what | result |
| --- | --- |
| The six plans that broke R30, seed 43002, before the second reader's fixes | `storm`, `half`, `clocks` and `dead-bootstrap` kept every rule. `nat` kept R30, and broke R14 once, with 150 kB to a mailbox. [`surge` broke six rules, R30 among them](../bugs/hosted-mailbox-in-a-surge.md) |
| `verify/powercut/mailboxes 3 120`, without its control | Of 2,034 messages confirmed as `stored` and 5,016 as `held`, none was lost, doubled or damaged |
| Messages of 200 bytes a second; the target is 5,000 on three machines | 3,502 with hosts and 8,264 with one copy, in one run of the first design, with all 14 routers on three busy cores. The later design gave 248 and then 1,470 with hosts, in two runs of 9 s on cold routers. Whether the design or the machine's load made the difference is not known |
| A receipt, on lines of 50 ms; the target is one round trip and one commit more than a direct one | Direct: 0.94 s (median of 14). Stored, behind another message of its stream: 2.27 s (669), which is about 2.4 round trips. Stored alone: 1.70 s (one) |

## What it does not do

- A message that one host stored, whose router was then killed, may appear later. If its resend was shown meanwhile and not acknowledged, a reader after the next restart is shown the first in its place, under another label.
- A backlog is read at 256 KiB a round trip, since each page names the next.
- A reader waits for all keys to be fetched: 24 bytes each.
- One copy still checks its whole file at each start, and a damaged index now needs `salvage`, where it was mended in place.
- A revoked token's mail stays until it is read, and its holder keeps the room for keys and tombstones.
