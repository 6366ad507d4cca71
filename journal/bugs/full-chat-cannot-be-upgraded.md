# A long encrypted chat needs free room for its upgrade

    Status: fixed
    Test: FullDiskTest.anEncryptedFileIsUpgradedInTheRoomThatItsJournalKeeps, FullDiskTest.theJournalTakesItsReserveOnlyAfterAnUpgrade

**Found by** a model that was attacking the cures of b664abbb's bugs, on real processes.

**How it shows.** A file of b664abbb with 5,000 texts to a group, and 1 MiB free, does not open until room is made. Nothing is lost. With 1,500 texts it opens.

**Cause.** [Disguising its shared values](locked-histories-name-each-other.md) rewrites every delivery's row in one transaction, and each row grows by 48 bytes.

**Cure.** It goes in steps that the free room allows, and each stores how far it has come. A delivery's tag is masked with a keyed hash of its number, which adds four bytes.
Setting the tags of finished deliveries to 0 was the first idea, but would not have helped a file with many that wait.

**What remains.** A model that tried this cure on real processes found that the journal's reserve took the last 384 KiB before the upgrade, which needed 12 (`full-chat-still-cannot-be-upgraded`). The reserve is now taken afterwards.
With next to no room at all the file still does not open until some is made. Nothing is lost.
