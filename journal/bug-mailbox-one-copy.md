# A mailbox on a lost or old disk loses confirmed mail

    Findings: new
    Status: open
    Test: MailboxesTest

A mailbox has one copy, so on an old or empty disk it has lost the mail that it confirmed since, and may repeat what was read. It says so if it was restored from copied files, but it cannot notice a snapshot of the whole disk. A newsroom does not use mailboxes, and keeps its mail on several hosts.

**How it showed.** Every plan of the review that restarts a router with such a disk (R30). It is the first of A9's three exceptions.

**What was done.** Every loss that leaves evidence on the machine is reported. Confirmed mail is [never only in a log](bug-mail-in-the-log.md), damage to the file takes the mailbox offline,
a mark beside the keys shows that the file is gone, and [a restored copy is noticed](bug-rollback-unnoticed.md).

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
So the loss has a fix: keep each sealed message at several other destinations before confirming it, through tunnels, as a newsroom's hosts do. That is a new protocol, with holders to choose and quotas to defend, and was not built.
