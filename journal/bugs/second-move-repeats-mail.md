# A mail file from before a move to hosts can bring back acknowledged mail

    Findings: new
    Status: open
    Test: none

Nothing is lost. To avoid it, delete `mail/NAME.db` from a restored backup if the mailbox has since moved to hosts.

**How it shows.** By reading, by a second reader, a model; it was not run. A mailbox moves to its hosts, and its mail is acknowledged. Its router later gets a disk from before the move, and the mailbox is opened with `hosts` again.
The file is copied a second time. Tombstones keep out what was acknowledged, but only until a floor replaces them, about two days after the mail was stored. `HostedStorage.copyFrom` then puts those records above the floor, and the reader is shown them again,
unless they have keys that the mailbox still knows. A file from before the upgrade is converted under new positions, so no tombstone matches it at any time.

The mailbox does not say `restored` after the move, since its continuity is then the hosts'. Records that are lifted above a floor also share one epoch, so the mail of different runs is ordered by their random names.

**Cause.** Below a floor, hosts cannot say whether a record was acknowledged or never came. The first version refused such records, and the mailbox then stayed offline for ever, with unread mail in the file:
`oldMailMovesToHostsThatAnotherMachineHasUsed`. Repeating mail is the lesser fault.

**Not tried.** A record on the hosts for each file that has been moved, with the last position that it had. Or at least the file's `restored` could outlast the move.
