# A hidden address keeps its middle hops

**The problem.** A middle hop learns a guard, and can find out whose by sending to a known address and counting cells. An address drew about 28 an hour, so whoever ran one relay in twenty found a guard within the hour (arithmetic).

| design | result |
| --- | --- |
| A new draw for each tunnel | 10 middle hops in twenty minutes, of about 16 possible (simulated, 24 routers, one seed) |
| One set for the router | Not built. A gateway that sees the same four before two addresses could link them |
| A set that follows from the address's keys, by rendezvous hashing | Not built. It would outlast restarts with nothing saved, but a destination knows only five lists of relays, which change every ten minutes. And an attacker could try identities until one won |
| **Each published pool on an unlisted router uses again those that have worked** | 4 in twenty minutes, on each of four seeds |

`LastingMiddles` has the last. A member leaves after three builds in a row that did not work, or after twelve hours. If none suits, one is drawn as before, so the set never stops a build. When all four died at once, a first message took under 20 s (`BusyHiddenAddressTest`).
Only relays from the destination's own sample join, since a floodfill can mark the router's. The twin's pool has no part in it: its endpoints must not see the same hops, and a stranger cannot send through it.

**Costs.**

- Relays that stay up keep their places longer. With 15% leaving each hour, a hostile twentieth holds about a tenth of them, though it waits about a day for its first, and not an hour (arithmetic).
- A guard that knows an address's middle hops, from being its gateway too, can recognise it without a probe. It could already [confirm one in two or three](../../docs/threats/relays.md#the-guard-that-kills-tunnels).

[No bound follows](../bugs/middle-hops-are-unbounded.md).

**A second model, reading it at 15300e78, agrees with the design, and that it gives no bound.** One thing is left to try. While fewer than four members work, `candidates` offers none, so every build draws anew until one has worked. Using the other three meanwhile would give an attacker fewer draws for each that he knocks out.
