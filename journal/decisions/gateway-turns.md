# A conversation beside a flood of openings

*Begun on 2027-01-04, at `259cbb9`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** Existing conversations should keep their p99 within a factor of 2 under a flood. At some 1,900 openings a second it was three times or more.

**The cause.** I had guessed the destination's own queue of answers. Timing the two directions apart showed the way back unchanged, at 175 ms, and the
way in at up to 1,030 ms, with two busy bounces. It lasted under two seconds, until the destination had more tunnels. The conversation stood in the gateway's one queue, behind the flood.

**The choice.** A gateway now keeps a queue for each subnet that sends to a lease, and serves them in turn. It knew who sent each parcel already, so it learns nothing new.
Senders of one parcel each are served in the order that they came, as before. Not tried: an unpublished tunnel for old streams, since an attacker needs only one old stream to
learn it; and a label for each tunnel at an endpoint, which would show the gateway which parcels have one sender.

`mvn -pl core test -Dtest=FloodTest`: whole routers in virtual time, one seed. The calm p99 is 355 ms. The last two rows are its `openings`, six times over.

| 1,920 openings a second | one queue | turns |
| --- | --- | --- |
| straight at the gateways, from 8 subnets | 1,260 ms | 430 ms |
| tried through tunnels, among 124 routers | 1,205 ms | 435 ms |
| tried through tunnels, among 20 routers | 1,230 ms | **905 ms** |

The tunnels carry only about half of what is tried. Among 20 routers the mob's tunnels end almost everywhere, so the conversation most likely shares
a queue with one of them. That is still a miss, for half a second. So is a flood from so many subnets that one round takes long.

**The waiting room.** Half an opening waited among all parcels of unknown tag, and the oldest went first, so 700 parcels of noise pushed it out. Noise now has a bench
of its own. Forged halves still compete, but while all are under 2 s old the one to go is drawn at random. Of 100 openings with 5,000 forged halves between their two,
23 got in, against none (`SessionsTest`), and a sender tries again.

**Forgeries.** A tunnel that brought a fourth false cell or notice was at first dropped on the spot. In `hostile --routers 1000 --duration 300`, where a twentieth of the relays replay,
that lost 3,004 tunnels with no hop killed, against 1,693 (simulated). The signal has been seen by then anyway, so it is now replaced like any other, and 1,768 are lost.

**Two seeds of the fault search moved.** With turns, 638 and 3051 missed promise 4 at the commit where I first tried them, and they passed again after unrelated changes. I found no
cause in the turns. Without them, changing one timeout by 1 to 3 ms moved 638's slowest restart between 29 and 51 s, and 3051's between 10 and 41 s.
