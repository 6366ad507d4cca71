# An upgraded desk never opened a tip that was too new for it before

    Findings: new
    Status: fixed
    Test: NewerSourceTest
    Found by: a model testing files as people have them, after the mark "partly cleaned" was added

**How it showed.** A desk of 4498513b cannot read a tip with a partly cleaned file, and counts it as junk. After its upgrade it did not try again, so the tip expired unread.

**Cause.** What had once failed to open was passed over for good, unless another desk's keys were borrowed.

**Fix.** The record of each item, and of how far the logs were read, has the reader's version. A newer reader tries each such item once more. The desk must be upgraded while the hosts still have the tip. A letter has no room that the older desk would ignore, since it checks that the encoding is canonical.
