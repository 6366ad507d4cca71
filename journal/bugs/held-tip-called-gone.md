# A source is told that nothing is stored while the hosts keep their tip

    Status: fixed
    Test: OverdueTipTest, verify/harness/run newsroom --only a_tip_that_nobody_has_fetched

Hosts keep a tip that no desk has fetched past its date. Its source is then told "Nothing is stored under this phrase", and to send it again. That is a wrong answer (T10, T11). Nothing is lost,
but a source who believes that the tip has gone is mistaken, and one who sends it again takes a needless risk.

**How it showed.** [The check of every promise](../reviews/promise-checks.md), at b0698cde, seed 31005, and again at 469708a3. The retention was 7 days. On day 26 the source was told so, and seven seconds later a desk fetched the tip with its file.

**Cause**, by reading: a visit asks only for the boxes of the days that are within the retention.

The same cause gave the source's next tip the number of the one that was kept, and hid a reply that was kept past its date, so that its source could not delete it.

**The cure.** `BoxSearch` asks for the boxes of every day since the newsroom began. The roster shows that day until its first spent renewal is dropped. After that, and for a migrated newsroom,
it searches three years, and the texts say so. That is nine listings of 8 kB to each host, side by side, so it costs no further round trip. The receipt also says that an unfetched message is kept longer.

**Its price.** A host that keeps a log of the boxes that it is asked for can now link all the visits under one phrase, and not only those that are less than the retention apart.

**What lost.**

- Only saying that older messages are not counted. It is true, but the source still cannot tell whether to send again, and numbers still repeat.
- Hosts that name the days of which they keep overdue letters, so that old boxes are asked for only then. Anyone could read from that on which day a tip came. And a hostile host would name every day.
- Short hashes of the old boxes. A host has some sixty boxes of an earlier visit to test them with.

A source still cannot delete a tip, whether it is overdue or not: its delete token is inside the letter, which the phrase does not open.
