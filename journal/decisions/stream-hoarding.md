# Messages that are begun and never finished

*Begun on 2027-01-04, at `259cbb9`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** Finding 3 of [the review](../reviews/internal-reviews.md). A message took its whole size at its first piece, so 22 parcels a minute claimed all
of a destination's memory.

**What must not happen.** A sender never repeats a piece that was acknowledged, so a receiver cannot drop one and go on. Memory comes back in
only two ways: what was reserved and not used, or a whole stream, ended with `peer_full`. Its last word says what was handed over, so the sender learns `not_delivered`.

**The options.** `mvn -pl core test -Dtest=HoardingTest`, in virtual time over stand-in tunnels, one seed. An attack lasts 150 s, while 15 honest senders
each send 1 MiB or 30 KB. Each cell is the number delivered, and the longest wait.

| | reserve, and never take back | never reserve; end the slowest | reserve; take back from the slowest | **the same, and stop reserving when it is in vain** |
| --- | --- | --- | --- | --- |
| first pieces, renewed every 20 s | 0 | 15, 4.7 s | 15, 12.5 s | 15, 12.5 s |
| then a piece a second | 6 | 15, 4.4 s | 15, 14.7 s | 15, 14.7 s |
| new streams every second | 0 | 15, 4.5 s | **0** | 15, 4.5 s |
| all but the last piece | 7 | 15, 11.4 s | 15, 11.4 s | 15, 11.4 s |
| no attack: 30 senders of 1 MiB at once | 29 of 30 | **9 of 30** | 29 of 30 | 29 of 30 |

Charging pieces as they come was the review's own proposal, and stops every attack. But an honest crowd then fills the memory with parts of messages,
none can finish, and most are thrown out. A reservation is what makes them take turns. Taking reservations back fails the other way: any grace that an
honest newcomer needs can be had again with a new stream. So a destination reserves until it has been let down, and then for five minutes does not.

I had expected all 30 of the crowd to get through. The last runs out of its 45 s, and did before.

**What was left,** and is [mended since](../bugs/hoarded-receive-memory.md) but for the second. None of this was run:

- A peer that really sends 6 MiB every 45 s, 140 KB a second, cannot be told from six slow senders. That is some 400 times the old price.
- Tiny messages behind a gap cost 160 bytes of memory for 16 on the wire. About 20 parcels a second keep 4 MiB taken, and other streams then go one message at a time.
- An attacker can keep a destination from reserving, and a large honest crowd then fares as in the second column.
