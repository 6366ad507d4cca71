# Cells that carry no mark, and tunnels that are known to work

*Begun on 2027-01-04, at `df40aac`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** If a hostile hop can change or repeat a cell so that its friend two hops on recognises the result, they know that
they share a tunnel. I2P's layers are unauthenticated, and Tor's answer chains state from cell to cell, which needs order. Ours arrive
in any order.

| option | verdict |
| --- | --- |
| a wide-block cipher | would be home-made from libsodium's parts, and a changed cell would still travel on as noise |
| a tag for each hop, and a cell that shrinks | its size tells a hop its position |
| **outward: a tag for each hop, with Sphinx's filler** | 60 bytes of 1,132, and two more passes of ChaCha20 for the owner |
| **inward: each hop masks under a fresh number of its own** | the gateway cannot make tags for the others, and this needs none: a replay comes out unrelated |

What remains is timing and counting, which no cell format hides.

**One size, one cell to a packet.** With cells half as large a receipt would cost half as much, but the commonest message would take
two. On paper that saves a fifth of the bytes and adds half again to the cells that can be lost, so it was not built.

**Credit can be taken back.** A fixed window is a standing queue: at the 1.5 cells a second that a tunnel gets under overload, 64 cells
are 40 s at each hop. So a credit replaces the last one, downward too, and a hop aims at half a second's worth.

## Finding a hop that accepts and carries nothing

At first only loops were used: out through one tunnel and back through another. A far end cannot tell a loop from real traffic, but a
lost loop blames two tunnels, and after a restart there may be no good one to compare with ([silent guards](tunnel-silent-guards.md)).
So a tunnel must now also return an *echo* by itself before it is used, and when it is suspected. Loops stay, for a far end that answers
only echoes. `hostile`, 1,000 simulated routers, seed 14 (replicas also went from four to eight in between):

| | worst minute's p99 | slowest restart | failed |
| --- | --- | --- | --- |
| loops only (`338a148`) | 15.5 s | 33.2 s | 17 |
| echoes and loops | 4.9 s | 8.7 s | 0 |

It costs every build one more round trip: `storm`'s repair p99 went from 7.4 to 8.5 s.
