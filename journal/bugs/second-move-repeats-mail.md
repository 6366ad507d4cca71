# A mail file from before a move to hosts can bring back acknowledged mail

    Findings: new
    Status: fixed
    Test: HostedMailTest

**How it shows.** By reading, by a second reader, a model; it was not run. A mailbox moves to its hosts, and its mail is acknowledged. Its router later gets a disk from before the move, and the mailbox is opened with `hosts` again.
The file is copied a second time. Tombstones keep out what was acknowledged, but only until a floor replaces them, about two days after the mail was stored. `HostedStorage.copyFrom` then puts those records above the floor, and the reader is shown them again,
unless they have keys that the mailbox still knows. A file from before the upgrade is converted under new positions, so no tombstone matches it at any time.

The mailbox does not say `restored` after the move, since its continuity is then the hosts'. Records that are lifted above a floor also share one epoch, so the mail of different runs is ordered by their random names.

**Cause.** Below a floor, hosts cannot say whether a record was acknowledged or never came. The first version refused such records, and the mailbox then stayed offline for ever, with unread mail in the file:
`oldMailMovesToHostsThatAnotherMachineHasUsed`. Repeating mail is the lesser fault.

**Fix.** The hosts keep, sealed and for ever, a fingerprint of 16 bytes for each message that a move has brought. `Move` leaves out a message that they know, and brings the rest, such as mail that the restored file has held since.
An older file may also have mail that was acknowledged *before* the first move. No host ever knew that, so it comes back, as it does when a mailbox with one copy is restored, and the mailbox now says `restored` too, on any router.
Records that are lifted above a floor keep their order.

**An option that lost.** The last position of each writer that has moved is far smaller. But a file of an earlier release gets new positions at each conversion, and a backup that is moved after a salvaged file has mail below that position which never came.

**Found on the way.** A file writes a parcel anew when a part of it is acknowledged. So two copies could seal different bodies under one key, with nonce 0. The nonce is now random.

**What is left.** Fingerprints follow their page's parcels. If the router is killed between the two, *and* never finishes that move because it loses its disk, *and* a copy of the file moves days later, that page comes again.

**Tests.** `aCopyThatMovesAgainDaysLaterBringsBackNothingThatWasRead`, `norDoesAFileOfAnEarlierReleaseThatIsConvertedAgain`, `aCopyWithMailThatMayHaveBeenReadBeforeTheMoveSaysSoOnAnyRouter` and `mailThatMovesAboveAFloorKeepsItsOrder`.
