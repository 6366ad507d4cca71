# An address on the other side of a long partition is `not_found`

    Findings: K39
    Status: open
    Test: FalseDenialTest
    Found by: a model reading the documents and the journal, at bac96f4a

A network is cut into equal halves, and both go on working. For ten minutes each half's floodfills are unsure. Then they take the others for dead, and deny addresses that are online on the other side. Nothing is lost: such a message fails as `not_delivered`, and could not have been delivered.

**Why no fix seems possible.** Take two runs. In one the other half is cut off, and in the other it has died, and the owner with it. The reader's half gets the same packets in both, so it gives the same answer. To be right in the first run it must never again say `not_found` in the second.
The larger side of an uneven cut is in that position from the first minute, since routers leave all day.

| option | why not |
| --- | --- |
| A longer memory in `MinorityDetector` | It moves the limit, and does nothing for the larger side. For that long after a real loss, or after an attacker's floodfills have joined and left, each message to an absent address takes 52 s to fail |
| Never say `not_found` | The same, always |

Neither was built.
