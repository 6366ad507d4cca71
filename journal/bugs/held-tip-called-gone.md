# A source is told that nothing is stored while the hosts keep their tip

    Status: open
    Test: verify/promises/newsroom/record --only a_tip_that_nobody_has_fetched

Hosts keep a tip that no desk has fetched past its date. Its source is then told "Nothing is stored under this phrase", and to send it again. That is a wrong answer (T10, T11). Nothing is lost,
but a source who believes that the tip has gone is mistaken, and one who sends it again takes a needless risk.

**How it showed.** [The check of every promise](../reviews/promise-checks.md), at b0698cde, seed 31005, and again at 469708a3. The retention was 7 days. On day 26 the source was told so, and seven seconds later a desk fetched the tip with its file.

**Cause**, by reading: a visit asks only for the boxes of the days that are within the retention.

**What to try.** Ask for the older boxes too, or say that a message past its date may still wait for a desk, and is not counted.
