# A mailbox on a lost or old disk loses confirmed mail

    Findings: new
    Status: open
    Test: MailboxesTest

A mailbox has one copy. If its router comes back with an old or empty disk, mail that was confirmed since is gone, acknowledged mail is shown again, and a key can be stored twice, and nobody is told. A newsroom does not use mailboxes, and keeps its mail on several hosts.

**How it showed.** Every plan of the review that restarts a router with such a disk. It is the first of A9's three exceptions.

**What was done.** Every loss that leaves some evidence on the disk is now reported. Confirmed mail is [never only in a log](bug-mail-in-the-log.md), and damage to the file takes the mailbox offline.
A mailbox whose file was gone used to vanish in silence at the next start. A mark beside its keys now makes the router say so, in the log and in `status`, until the mailbox is opened again.

**Why the rest cannot be fixed within the design.**
- *The mail cannot be brought back.* After the receipt, the sender's router forgets the message, and relays never could read it. No other copy exists, so there is nobody to catch up from.
- *The loss cannot be seen.* Take two runs. In one the router is stopped at time t, and started later. In the other it runs on, confirms mail, and is then started from a copy made at t.
  Its disk is the same in both. So is the network, once the lease sets have expired, which takes under a minute. It must come online in the first run (promise 4), so it does in the second.
  A counter elsewhere on the same disk goes back with it.

**What to try next.** Both ways are new features. Mailboxes could be kept on several routers, as a newsroom's hosts are, with the receipt after two syncs. Or another machine could hold a counter for each mailbox, which would show the loss but not undo it,
and would tell that machine when mail arrives. Until then, keep `mail/` on mirrored disks.

**Rerun.** `aLostMailFileIsReported` passes. `aMailboxOnAnOldDiskHasItsConfirmedMailOrStaysOffline` shows the rest, and is marked as expected to fail.

**Attacked.** A second reader agrees that one router cannot do it, and that a second machine is a new feature. It stays open, since such a feature would mend it.
