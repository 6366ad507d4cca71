# A long encrypted chat needs free room for its upgrade

    Status: open
    Test: FullDiskTest.anEncryptedFileIsUpgradedInTheRoomThatItsJournalKeeps (expected to fail)

**Found by** a model that was attacking the cures of b664abbb's bugs, on real processes.

**How it shows.** A file of b664abbb with 5,000 texts to a group, and 1 MiB free, does not open until room is made. Nothing is lost. With 1,500 texts it opens.

**Cause.** [Disguising its shared values](locked-histories-name-each-other.md) rewrites every delivery's row in one transaction, and each row grows by 48 bytes.

**Left to try.** Go in steps, with a stored cursor, and seal only the tags of deliveries that still wait, since the others are never read again and can be 0.
