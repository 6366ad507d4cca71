# A mailbox on a lost or old disk loses confirmed mail

    Findings: new
    Status: fixed
    Test: HostedMailTest, MailHostsIT

A mailbox has one copy, so on an old or empty disk it has lost the mail that it confirmed since, and may repeat what was read. It says so if it was restored from copied files, but it cannot notice a snapshot of the whole disk. A newsroom does not use mailboxes, and keeps its mail on several hosts.

**How it showed.** Every plan of the review that restarts a router with such a disk (R30). It is the first of A9's three exceptions.

**What was done.** Every loss that leaves evidence on the machine is reported. Confirmed mail is [never only in a log](mail-in-the-log.md), damage to the file takes the mailbox offline,
a mark beside the keys shows that the file is gone, [also to its reader](empty-mailbox-tells-nobody.md), and [a restored copy is noticed](rollback-unnoticed.md).

**Why it cannot always know, in any design that keeps promise 4.** Let the mailbox be on router R. Split the other routers into two groups, A and B, each of which makes half of the network with R.

1. Only R and A are up. R is stopped, a snapshot of its disk is taken, and it starts again. By promise 4 a message from A is confirmed. Whatever R has told other routers about it, it has told only A.
2. A goes down, and B comes up. R starts from the snapshot.

Now take the run in which nobody sent that message. R's disk and all of B are the same in both, so R does the same in both. In the second, promise 4 makes it reachable within 45 s, and nothing has been lost.
So in the first it is reachable too, without the message or its key, and with no sign of either. It could only warn at every start, which says nothing. An empty disk is the snapshot from before the mailbox was first opened.

So even with copies on other routers, it would for a while lack mail, or repeat it, without knowing. "Catch up before answering" would mean staying offline while the holders are down, which promise 4 forbids. Only a counter in hardware that no snapshot covers, such as a TPM's, escapes the argument, and it would show the loss without undoing it.

**What was considered,** to make it rarer with what exists:

| where to keep a count, or the mail | why not |
| --- | --- |
| Peer backups at guards | They know the router's address, and would learn when each message is confirmed. A sender who is also that guard finds the mailbox by writing to it. They keep a backup for five minutes |
| The lease record at floodfills | It lives for 24 s, and is renewed every 8. Every receipt would wait for a publication, and everyone who knows the address would see when mail arrives |
| The senders | A sender's router forgets a message at its receipt, and a source may never return. An application that keeps what it sent can send it again with the same `key` |
| The reader | It knows only what it was shown, so it cannot miss unread mail, and it is usually on the same disk. It can keep `unbroken_since`, which shows an empty disk |

Keep `mail/` on mirrored disks, and after going back to a snapshot, tell the senders.

**The test** `aMailboxOnAnOldDiskHasItsConfirmedMailOrStaysOffline` shows the loss, and is marked as expected to fail.

**Attacked.** A second reader agreed that one router cannot do it, but thought that a second machine would mend it. A third agrees with the argument, but it shows less than that no fix is possible.
In its first run the message is lost only because A holds no copy. If A did, the mailbox would catch up when A returned, and the fault would have cost time and order, but no mail.
So the loss has a fix: keep each sealed message at several other destinations before confirming it, through tunnels, as a newsroom's hosts do. That is a new protocol, with holders to choose and quotas to defend. Its smallest form was then tried.

## What a client's own state can show

Each way in which such a mailbox is wrong, and who could know. The disk is a snapshot, or empty with its keys imported again: otherwise the router says so itself.

| what is wrong | who has evidence | what they can do today |
| --- | --- | --- |
| The file is new | A reader that kept `unbroken_since` | Compare it with the reply to `open`. The Java `Client` does not pass it on |
| Acknowledged mail is shown again | A reader that kept what it acknowledged | It has the same `stream` and `seq`, and `again`, since all that is on the disk at a start is so marked. A reader must already expect that after a lost `ack` |
| A position is used for other mail | - | It does not happen. A row's id never leaves the router, and a sender's stream gets a random label, which no disk decides. A label that a reader chose is refused while stored mail has it |
| A key is forgotten, so a message is stored twice | A reader that kept the first | Compare the contents. It is not shown the key |
| Mail that no reader was shown is gone | Only its sender | Nothing tells the sender. Sending everything again, with its keys, mends it within 7 days |

Only the last loses data, and no reader's state can show it. Take two runs in which the reader leaves before the snapshot is taken. In one a message is then confirmed, and in the other none is sent.
After the return to the snapshot, the disk and the reader are the same in both. A reader could hand back a token of the last state that it saw, but that shows only a snapshot from before its last visit, is a new field of the socket,
and brings no mail back. The sender's router could be told, if each receipt had such a token and it kept them. But it keeps nothing about whom it wrote to, on purpose, and no longer has the message.

## An attempt that failed: a mirror on the owner's second machine

The code was not kept. It keeps the mail while the mirror can be reached. While it cannot, the mailbox must either confirm with one copy, which loses mail, or not confirm, which breaks promise 4. Both were run.

**What was built,** in about 900 lines of the daemon:

- `--mirrored-mailbox NAME` at the mailbox's router, and `--mirror-of NAME` at another that has its keys. The two talk over an ordinary stream, between two destinations whose keys are derived from the mailbox's.
  So no stranger knows the mirror's address or can store anything there, and neither machine is told where the other is.
- Both files log each message and each deletion, and merge as a two-phase set. The mirror remembers a random tag of the last row that it was sent. A mailbox that lacks that tag has lost something, even to a snapshot of the whole disk.
  It then fetches the mirror's log, drops what it has since stored twice under one key, and puts newer mail behind the recovered mail.
- The reader always waits for the mirror: to open, to be shown a message, and for the reply to `ack`.
- A sender's receipt waits for the mirror for at most 10 s, and after that not at all until the mirror has caught up (*semi-synchronous*). In the second variant it waits without limit (*synchronous*): `Mailbox` gives `GroupCommit` `whenCopied` in place of `whenCopiedOrOverdue`.

**What was measured,** on real processes, with the attempt's own `verify/promises/router/record --seed 31 --mirrors`. Each mailbox's mirror is on the next router with applications, and suffers that router's faults.
Each cell is one run, with two or three at a time on three cores. A seed does not fix the scheduling, so the runs of one row did not have quite the same faults. The numbers for R30 count its violations. A dash was not run.

| plan | no mirror | semi-synchronous | synchronous |
| --- | --- | --- | --- |
| `--nemesis wipe,rollback --seconds 100` | R30: 118 | all kept | - |
| `nat` | - | all kept | - |
| `storm` | R30: 65 | **R30: 44**, and R16 | all kept |
| `--nemesis mirror-down-restart,mirror-down-wipe --seconds 1` | - | **R30: 46**, and R16 | **R38 and R40: reached after 117 s**, and R13 |
| `--nemesis mirror-down-wipe,wipe-mirror-first --seconds 1` | - | **R30: 13**, all in the first fault, and R16 | - |

The rows with `--nemesis` also had `--load 0.6 --delay 20`. An earlier run of the first row had the mirrors on relays. Twice it took a mailbox's disk and its mirror's at the same moment, and that mailbox alone broke R30, 184 times. It broke R57 too, since that relay held mail.

**Why it failed.**

- *Semi-synchronous, it still loses confirmed mail,* and in an ordinary plan. In `storm` one mirror was cut off for 65 s. Its mailbox confirmed 44 messages alone, and then got an old disk. One disk was lost, and the mirror's was whole.
  The window opens easily: in the first row, mailboxes fell back to one copy four times. The sender's `delivered` looks the same either way.
- *Synchronous, it lost nothing, but breaks promise 4* with one router of twelve down. The mailbox confirmed nothing until its mirror returned. A longer wait only moves between the two, and more mirrors only make both rarer: the half of the network that is down may hold them all.
- *Both stop the reader while the mirror is away.* `open` gave `not_ready` after 55 s, though the semi-synchronous mailbox was taking mail (R16). So reading needs two machines to be up, where it needed one.

**Its other costs and gaps.** The median receipt on a calm network took 0.8 to 1.3 s, against 0.3 s in the two runs without mirrors. The mailbox needs a second set of tunnels.
The mirror holds the keys and the plain mail, and its traffic follows each message, so there is a second machine to seize or to find by timing.
Deletions are remembered for eight days, so an older disk still repeats mail (a test of the attempt showed it). An empty disk must get the option back along with the keys, or the mailbox does not know to wait.
Nobody but its author has read the code.

**What is left.** Promise 4 needs a receipt whichever half is up, so a second copy must be able to go to some router in any half. A fixed few holders cannot do that. Two kinds can, and neither was built:

- *Whichever routers are up.* They would keep strangers' mail for as long as it is unread, which is a new way to fill their disks. The mailbox would have to find them all again from its keys alone.
- *The sender.* It would keep what it has sent, which is evidence against a source, and would have to come back. That does nothing for lost acknowledgements.

## A fourth reader's verdict

It stays open: no fix has been found, but it has not been shown that none is possible.

The two runs do prove that a mailbox cannot always have its mail and also answer its reader with half of the network down. The mirror shows that no fixed few holders will do.
But promise 4 asks only for a receipt, and a fault may cost the reader time. A mailbox could confirm a message once enough of the routers that are up have a sealed copy. After each start it could go on confirming,
but show nothing until it had heard from enough routers to meet every such set, and only then drop repeated keys. In both runs the reader would wait for group A, and nothing would be lost.

That is quorum replication, and neither argument excludes it. It is not a repair, though. It needs an agreed list of routers, which a network without a directory lacks, or else it works only with some probability.
Strangers would hold mail without limit of time, and the reader would wait after every restart. No smaller cure was found. This was read, and nothing was run.

## Settled

[Mail is now kept on three hosts](../decisions/mailboxes-on-the-store.md), and promise 4 lets a mailbox refuse while two are out. `aMailboxOnAnOldDiskHasItsConfirmedMailOrStaysOffline` passes there, with a router that keeps nothing and a host that gets an old disk, an empty one or a new key.

**All of the above still holds for `one_copy`,** which nobody gets without asking for it, and whose receipts say `held`. A mailbox of an earlier release has one copy until it is opened with `hosts`.
