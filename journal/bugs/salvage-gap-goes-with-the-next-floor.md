# After a salvage, the next floor takes the gap away

    Findings: new
    Status: fixed
    Test: ErasedMailTest.andNoLaterFloorTakesThatGapAway, DrawnFileStoriesTest
    Found by: a model trying to break the cure of salvage-shows-no-gap

**How it showed.** A salvage lost a file's oldest parcel, whose successor was of a later hour. Once the floor had been raised, that one came without `gap`.

**Cause.** The floor stopped only at stored letters, and a predecessor below it counts as acknowledged.

**Cure.** In a mailbox that may have lost mail, it also stops at the missing predecessor of any letter that the run has met. A file's are all met.

**What it costs.** Such a mailbox reads its index once an hour. At hosts, which lose mail only with two disks, a letter that no reader has met for two days can still lose its `gap`.
