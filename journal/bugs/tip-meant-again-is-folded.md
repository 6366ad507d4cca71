# The same words, meant again weeks later, hid the earlier letter

    Status: fixed
    Test: LeftTabTest.soAreTheyDaysLater

**Found by** a model that was attacking the cures of b664abbb's bugs, on real processes.

**How it showed.** A source closed the tab as soon as it said "Sent", and sent the same words twenty days later. The desk showed one letter, of the later day, and said that the source could not see the first.

**Cause.** [A text without its receipt mark](left-tab-doubles-a-tip.md) was joined with an equal one of any day. But a mark is also missing if the tab is closed within a second or so of "Sent".

**Cure.** Texts are joined only within three days, as tips with files are. The desk gives the first day too, and says only that the source may not have seen it arrive.

**What it costs.** A source who writes a text again after four days doubles it. Within three, one that is meant again after such a hasty exit is still shown once, with both days and its count.
