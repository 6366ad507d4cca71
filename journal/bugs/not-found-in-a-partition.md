# An address on the other side of a long partition is `not_found`

    Findings: K39
    Status: open
    Test: FalseDenialTest.norIsAPersonOnTheLargerSide, and norAfterTenMinutesThere (expected to fail)
    Found by: a model reading the documents and the journal, at bac96f4a

A network is cut into equal halves, and both go on working. For ten minutes each half's floodfills are unsure. Then they take the others for dead, and deny addresses that are online on the other side. Nothing is lost: such a message fails as `not_delivered`, and could not have been delivered.

**Why no fix seems possible.** Take two runs. In one the other half is cut off, and in the other it has died, and the owner with it. The reader's half gets the same packets in both, so it gives the same answer. To be right in the first run it must never again say `not_found` in the second.
The larger side of an uneven cut is in that position from the first minute, since routers leave all day.

| option | why not |
| --- | --- |
| A longer memory in `MinorityDetector` | It moves the limit, and does nothing for the larger side. For that long after a real loss, or after an attacker's floodfills have joined and left, each message to an absent address takes 52 s to fail |
| Never say `not_found` | The same, always |

The second was not built.

**The smaller side, and both halves, are now right for a day.** A floodfill that is in a minority no longer forgets the size that its table had, as in dynamic voting. So only the side with over half of the floodfills denies anything (`norAcrossAPartitionOfOverTenMinutes`).
That ends when the table has grown past half again, by promotion too, when the floodfill restarts, or after a day. The cost is the first row's, for that day.

**What is left is the larger side.** There, an owner that is cut off with some floodfills cannot be told from one that died with them, by the argument above. A lone owner whose line is down is the same case, and `not_found` is what users expect of that.

**A second model, reading it at 15300e78, agrees.** The larger side gets the same packets whether the owner is cut off or dead. Any rule that is right here never says `not_found`. The answer also claims only what floodfills say, and its outcome, `not_delivered`, is true.

**The smaller side is wrong too,** which is why this is open again. The checker had left out every reader that was cut off. Without that excuse, `chaos` with 60 routers has 131 denials of published addresses, about a minute into a partition of 30% of the routers. No floodfill had restarted.

**Messages are cured, and people who wait are not.** [A message now waits for a record](../decisions/silence-proves-nothing.md) for its whole time, and arrives if the cut ends by then. A ping on the larger side is still told `not_found`, and so is a message whose time runs out first. `Census` has taken over `MinorityDetector`'s rule.

**The larger side is now right for ten minutes.** In [a rehearsal](../measurements/rehearsal-with-hot-addresses.md#the-first), Asia was cut off for 61 s, and its addresses were denied over 200 times in the 20 s after it was back.
The objection to a longer memory had gone: a message to an absent address takes 52 s in any case. So a floodfill that has lost more of its table at once than `Census` tolerates is not sure until they are back, or ten minutes have passed.
For that long after a real mass failure, a ping to an offline address says `timeout` after 10 s, and not `not_found` after two. A cut that takes under a 32nd of a large table is still not seen.

**That did not hold with 3,840 floodfills.** In [the next rehearsal](../measurements/rehearsal-with-hot-addresses.md#the-second) readers were told `not_found` all through a cut of 15%, and from its end on. So they and the replicas took their tables to be steady.
The dead [leave so large a table too slowly](dead-floodfills-leave-slowly.md) to count as a fall within the first minute.

**The first ten minutes no longer rest on the table's size.** The replicas that had the owner's record [remember its key](../decisions/ten-minutes-of-doubt.md), however few routers were cut off with it. What is left is the larger side after ten minutes, or after midnight UTC.
