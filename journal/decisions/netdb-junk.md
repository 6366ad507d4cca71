# A floodfill that is full of junk

*Begun on 2027-01-04, at `d8874b3`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** A full floodfill turned new keys away, and every key is new at midnight. 140 renewals a second, of 200 bytes each, were enough to keep
8,192 places taken (finding 4 of [the review](../reviews/internal-reviews.md)).

**Options.** Only the last was built. The figures are arithmetic, for each floodfill.

| option | what it takes to keep a record out |
| --- | --- |
| keep the records with the most work | 8,192 times the owner's work. If that is 20 bits for each day's key: a second of a graphics card, once a day |
| push out the one that was renewed longest ago | 1,024 renewals a second, or 200 KB, and the honest record is always the oldest; settled ones lose their safety |
| **half for those that came first; in the other half, push out one at random** | 355 whole records a second, or 500 KB, for even odds between two renewals, and that at all eight homes |

Even at the 3,000 requests a second that a floodfill reads, a record is there a sixth of the time, so the store is no longer cheaper to attack than
the line. Records shorter than any lease set push nobody out, or each chance would cost 200 bytes.

A floodfill that has pushed a record out says "unsure" and not "not found", so the reader asks until after the next renewal. Promise 3 needs no
memory of what was pushed out: an older record is taken back only while its own proof is fresh, and the reader checks that again.

**Figures.** In `JunkTest` both floodfills of a network are filled, and a new destination publishes and is written to before any junk has lapsed. The
first version of that test also passed without the cure: it left a few seats free, and the destination found them by trying again.

**Strangers.** `PUSH` is now taken only from a floodfill's subnet, and links that are not proven get at most two thirds of the work. In `PosingTest`, 6,000
forged requests a second kept renewals out without that. `FETCH` is still taken from anyone: it gives nothing that a lookup does not, and
a front that its home has not heard of yet would otherwise get silence.
