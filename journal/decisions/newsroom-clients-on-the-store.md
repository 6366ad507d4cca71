# Sources and desks on the store

**The problem.** A source's and a desk's programs had their own quorum: a double collect of receipts, three kinds of freshness, and checkpoints from which they inferred whether hosts had lost mail.
Each rule was right for its bug, and four bugs stayed open because no rule could reach them: [two](../bugs/unseen-tip-shown-last.md) of [order](../bugs/unseen-reply-shown-last.md), and
[two](../bugs/loss-with-no-earlier-checkpoint.md) of [the warning of loss](../bugs/unopened-desk-warns-after-upgrade.md). [The store](one-replicated-store.md) says what is known with every answer.

**The decision.** They use the store's client, and turn its five levels into words. [The protocol](../../docs/protocol/newsroom.md#what-a-reader-or-writer-must-do) has the table.
`Broadcast`, `Receipts`, `Checkpoint`, `LogFetcher` and `LostMailDetector` are gone. What stays is the newsroom's own: proofs of work, the transfer of chunks, and the directory.

## What each change gains by itself

| change | gain |
| --- | --- |
| Reads and writes of two hosts overlap | A visit sees every confirmed tip, and a desk every confirmed reply, while one host is away |
| The hosts give the time of their last break | No checkpoint in tips or desks. A reader who has lost everything is still warned, and an upgraded desk is not |
| Tombstones are listed by box, and [show their letter's number](../bugs/right-order-called-unknown.md) | Numbers no longer start again after a deletion |
| A record that one host shows is written to the others first | One hostile host cannot have tips sealed to a hiring that nobody else sees |
| A claim of "deleted" needs the tombstone | The store's receipts are only a host's word, with which it could have hidden any tip |
| Fetch marks, and keys that are erased after a full fetch | A tip waits for a journalist who is away for longer than the retention |

The move took 1,931 lines of main code out, and put 1,516 in, the last row included. The store's client is not counted, since mailboxes share it.

## How often people can write and read

Each story is a newsroom with one confirmed tip, whose hosts then take the given states at the same moment. Eight seconds later a new source writes, consenting to any warning, and a desk fetches. No administrator acts.
**U** is up, **D** down, **R** restarted with its disk, and **E** restarted with an empty one. One run of each, in one process, on `FakeNewsroom` of 179b17f6 and of this change. A star is a warning about the roster.

| hosts | a source: 179b17f6 | now | a desk: 179b17f6 | now |
| --- | --- | --- | --- | --- |
| UUU, UUR, UUE; UU, UR, UE | confirmed | confirmed | reads | reads |
| UUD | confirmed | confirmed | there may be more | there may be more |
| URR, URE, RRR, RRE; RR, RE | confirmed | confirmed | warned of loss | warned of loss |
| URD | confirmed* | **two disks*** | there may be more | there may be more |
| RRD | confirmed* | **two disks*** | no | there may be more (see below) |
| UEE, REE | confirmed | **no** | warned of loss | **no** |
| UED, UDD; UD | one disk* | **no** | there may be more | **no** |
| RED, RDD; RD | one disk* | **no** | no | no |
| EEE; EE | no | no | warned of loss, and the tip is gone | **no** |
| EED, EDD, DDD; ED, DD | no | no | no | no |

Of the 20 states of three hosts, a source could write in 16 and can in 10; a desk could read in 14 and can in 10. **So the new design is open less often.** It is the same under any one fault of three hosts, and T19 holds.
All that it gives up has two faults, or one of two hosts, and rested on one host's word or on empty disks. Two hosts were the default, and one that is down now closes such a newsroom, so the default is three.
A newsroom that is migrated with two should add a third. The states are not equally likely, and nobody has measured how likely they are.

## Options that lost

- **To let a source write to the one host that answers**, with consent, as before. That host could show any old roster, and a later visit could not see the tip. Those are the open bugs.
- **To give programs `copies: 2` for a tip on two disks.** Scripts read 2 as safe, and a restarted disk beside a replaced host is not. They get 1, and the new `state`.
- **To keep the time of the last break in each tip**, so that a source who first wrote later is not told of it. The tip that would show an earlier visit may be the one that was lost, which is the old bug. The sentence gives the time instead.
  Every returning source sees it for one retention after a shared power cut.
- **To remember the median of that time on a desk.** After one outage each host has a time of its own, and a later restart moves the median to the latest, which would warn twice. The desk remembers the latest, but never one in the future,
  with which a liar could hide the next loss.
- **To release every expired letter that a desk cannot open, if it has that week's key.** A new desk derives keys for past weeks, for the sake of backups, and would have ended its colleagues' tips.
  It releases only those of days for which its keys were published.
- **To erase keys by their date alone**, as before. The hosts would then keep tips that nobody can open.

## What it costs

- A prekey outlives its date until the desk has read every host: by 90 days more while one host stays down, and by 365 if none can be read. Before, that was 90 at most. A desk that is seized meanwhile opens more of any ciphertext that was kept.
- A desk that has failed to reach its hosts for a year past a tip's date can no longer open it. A journalist who is merely away has no such limit, and a backup has one of 15 months.
- A source counts only the tips of one retention, so they may send again one that is still waiting.
- A deletion always costs a proof of work, since the store verifies each record by itself.
- When fewer than two hosts answer, a command waits its full minute before it says so.

## Wrong guesses

- A check erased keys by the time at its start. The fault search moved the network's time back in the middle of one, and the desk erased the keys that it had just published, and then took them for a thief's. It now uses the earlier of both times.
- A desk first read only if one of the two hosts served. The checker on real processes restarted both in turn while the third was down, which 179b17f6 had survived. An erasure is on all three disks, so two that match have it unless both are old.
  A desk now reads from them, and still seals nothing. That cell of the table is from `aDeskStillReadsOnceBothHaveRestartedButSealsNothing`, and not from the run.
- A desk first forgot letters a year past their date, released or not. One that came back after two years read its tip, forgot it, and never told the hosts.
- A migration sometimes looked like a break, and warned an old desk. The likely cause, found by reading, was a repeated request to open a host, which could show its disk as used a moment early. `UpgradedDeskTest` now asserts that there is none.

## Old data

A desk is not converted. Its new records have new kinds, its first check drops the old roster, cursors and checkpoint in one transaction, and `upgrade.OldRoster` reads the old roster until then, for its hosts' addresses.
`UpgradedDeskTest` runs on desks, a backup and phrases that 179b17f6 left with a kept reply, an unsent deletion and half an upload. It opens a copy of the desk from each step of that first check, as a kill would leave it.
Letters that 179b17f6 sealed have no number in their tombstones, so numbers can still start again after those are deleted. Desks and backups of format 1 are still refused, unchanged, as another version's.
