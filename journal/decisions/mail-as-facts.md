# Mail as facts

## The problem

Three passes of mending took mail from 10,214 lines at bac96f4a to 13,896 at 4498513b, with 29 kinds of record and 101 new bug entries. Thirteen losses and wrong answers were still open, and four of them came from other bugs' cures.
Sorted by title, 30 of the entries had one root: an ack was interpreted at once, against a partial view, and turned into erasures. An erasure was then the ack's only trace. Caches caused 16, moves that were visible before they ended 13, rules for full hosts 11, and making absence a fact 8.

## The options

| option | why, or why not |
| --- | --- |
| Mend the thirteen | The repeats need acks that outlive their letters, which replaces most of the code anyway |
| Fence the earlier reader, as Kafka and BookKeeper do | Two quorums of three hosts may share only a liar, so no fence holds, and none may guard against loss |
| No election: a new label after each repeat | The socket promises one name for a keyed message |
| **Facts** | Chosen. An ack is a record that is only written. One pure function says what to show, and one other erases, on proof |

[The rules](../../docs/protocol/mail.md#rules) are in the protocol. Nothing is lost because whoever goes past a keyed message has shown it, knows it to be acknowledged, or has first put a skip on two hosts. One of those is honest, and an ack that only passes the message waits for all three before it erases.
The election stays, but only keeps names steady.

This gives up [closings](closing-a-writers-log.md), voids and signed lists, and replaces [erasing only by acks](erasing-only-by-acks.md). So an `unknown` message that one host had in time may be shown later. In return a receipt takes one round trip with a host down, where it took two.

## The hole in the first design

A liar beside a silent host could hide that a reader's label had been used before. An old ack of it then erased the new answer. Each step below was searched in `verify/models/mail`, with labels reused beside a liar.

| rule | what the search said |
| --- | --- |
| Forbid such acks in the documents | Not tried: a sentence fixes no loss |
| Show all stored mail under the router's label | The fallback. It breaks every program that keeps labels across connections |
| An ack under a label from another connection carries the label, and erases only on three hosts' word. A later use names the acks that came before it | 1,484 of 16,000 seeds failed. A reader wrote a skip for what such an ack hid, which undid the ack. That was a wrong guess: the skip is not needed |
| The same, with no such skip | 7 of 16,000. Five were repeats: a connection that was open already used the label, without knowing of the ack |
| Ask all three hosts first, so that the ack carries the label only while one is silent. A use that is later by the clocks is no rival | 0 of 32,000, with the two limits below allowed by the judge. Chosen, and [since replaced](acks-only-when-certain.md) |

One more rule came from reading, and has a fixed story. If a reader hides a message for such an ack, and shows the next under the router's label, that one's ack is final and covers both. So the rest of the stream waits for the third host, unless it can be shown under the same label.

Two limits are left, both only while a host is silent and only for a program that uses labels again. That wait is one. The other is a repeat: another router's open connection uses the label within 6 s of the ack.
Neither loses mail. The repeat was [a bug](../bugs/label-reused-during-its-ack.md).
It can be closed as in Dekker's algorithm, which was not built. The use that is stored with a parcel would only be a flag, which voids no ack. Before its first showing the reader lists the facts, and writes a second use, which does void acks, and names those it has met. An ack lists after its write, and is refused if it sees a flag.
That costs every answer two more round trips, unless the flag and the listing go out beside the question.

## Where the code departs from the first design

| | why |
| --- | --- |
| A copy that is shown alone is named by its place, and later picks keep that name | A name made from the key would be used twice when the key is, and detached copies of 4498513b keep their labels |
| A predecessor that is provably erased counts as passed | Known resends leave holes in `seq`, so no ack need reach a letter's first `seq` less one. It also spares the upgrade a rule for old erasures |
| Acks go 8 days behind the floor, not 32 | A drop's stream is idle for seven days at most, and each start lists them all |
| An ack of a message that the run has not met reaches letters sent up to 6 s after it | Without that margin, a sender's fast clock would undo an honest ack |
| Where picks wait for each other, the reader goes past one repeat | Letters are taken whole, so that needs no fault. To show the repeat alone renamed a message in 1 story of 5,000 |
| A file stores no picks or skips | Its order gives them, and so mail stays readable on a full disk |
| All that a run knows is rows of numbers behind one small interface | A mailbox may have millions of keys. A router spills the rows to SQLite beyond 4,096, and the logic needs no database |

## Evidence

- `facts.pml` holds in 23,153,980 states, and with a liar in 2,964,070. All 12 of its mutations fail. All 30 of the random model's do.
- `RandomStoriesTest` runs the Java of `mail.facts` on fake hosts, about 250 stories a second. Its first 60,000 found a letter that waited for two picks in turn, and was asked about only once. It also found three ways in which room was freed late. It found no loss and no repeat.
- A file of 200,000 unread messages, on a machine with twice as much load as cores: meeting all letters at a start took 2.1 s without keys, and 14.8 s with them. Reading them took 3.8 s and 13.8 s.

## What it did not gain

**Mail's code has grown, to 15,632 lines.** The guess was that 5,000 would go and 2,500 come. About 4,100 went with whole files. But `mail.facts` has 2,600 new lines, the hosts' side 2,000, and the upgrade and `answers` 900.
The parts that this left alone have about 8,000, so the 10,214 of bac96f4a were out of reach.

After [acks waited for certainty](acks-only-when-certain.md), and a search for dead code, it has 14,547 lines. Of those that went, 1,044 only moved, to the module `upgrade`.
`duplicates` finds no logic twice in it, and every method has a caller. So the rest can shrink only by giving something up: the file with its spool and salvage, moves, or readers' own labels.

**Where the lines are,** by `wc -l` of the main code, a day later. The 10,214 include the upgrade's, so the fair figure beside them is 15,732. Without comments, blank lines and imports the two are 7,013 and 10,693.

| | bac96f4a | 4498513b | now | why it grew |
| --- | --- | --- | --- | --- |
| The mailbox on the router's thread | 1,864 | 2,316 | 2,259 | Sleeping routers, congestion and warnings |
| Storing, reading, acks and the file (`box`, `facts`, `file`) | 3,284 | 5,856 | 6,075 | `facts` has 2,992: several routers, a lying host, picks, labels, and state that spills to disk. The file has a spool and salvage |
| At hosts (`hosts`, `server`) | 3,071 | 3,614 | 4,477 | Listing facts from logs, the feed, and moves that can be repeated, which were in `box` |
| Drops and their sender | 1,747 | 1,737 | 1,877 | `answers` and `reply_to` |
| Converting old data | 248 | 373 | 1,044 | The records of 4498513b |

A second search found no method or constant without a user, and of five lines or more only one true copy, of two getters. So the aim is missed by half, and nothing was deleted for it.

## The first keyed ack of a large file

Its reply must wait until no resend has the text. So it waited until all letters had been met, which takes seven uses of the run's rows for each key.

| 200,000 keyed messages, one run each on a busy machine | the ack |
| --- | --- |
| Meeting every letter first | 8.7 s, so over the limit of 52 s from about a million |
| An index of keys in the file | Not built: a new kind of record, and an upgrade |
| **Reading the letters only for the keys that have just become done** | 0.4 s. Each keyed ack does that until the letters have been met in the background |

## What is left

- [A start lists ten days of labels and acks](../bugs/busy-mailbox-opens-slowly.md).
- A connection keeps a row for each stream that it has shown, on disk, until it ends.
- The random model leaves out wrong clocks, keys that are used again, orphans, quotas and the upgrade. `ReadingTest` has fixed stories for some, and the lab's search draws others.
