# Slow messages kept long ones out

    Findings: new
    Status: fixed
    Test: HoardingTest, SlowSenderTest

These are 31 and 37 of [the small holes](small-holes.md). It continues [the first work on hoarding](../decisions/stream-hoarding.md).

**How it showed.** Six streams that each sent 1 MiB just fast enough, 140 KB a second in all, kept every message over 64 KiB out. And four datagrams turned reserving off for five minutes.
A crowd of honest senders then each held a part of a message, and some were ended with `peer_full`.

**Cause.** Six such streams look like six honest senders on slow lines, and addresses are free. Taking turns is right for a crowd, but gives a flood every turn.
Ending the oldest message makes a flood pay in proportion, but a crowd then finishes nothing. The destination had one rule at a time, and the attacker chose which.

**Cure.** It has both. The usual memory goes by turns, as before. A stream that has been refused for 20 s may use `OverflowMemory`, where the oldest message gives way.
To fail a message there, a flood must send about 2 MiB while that message is sent, whether or not it finishes its own.
And after unused reservations a message is still reserved, once an eighth of it has arrived. Those that wait for their turn meanwhile are not counted as behind.

At first the wait was always 20 s. On 2 seeds of 6 the last of an honest crowd then ended each other, just before their turns. So it is 33 s while messages are being finished quickly.

**What lost,** on paper:

- *A queue in order of proof of work.* There are only six turns in 45 s, so a flood would pay six times what an honest sender pays, which one core can.
- *Count discarded bytes as abuse.* The flood then finishes its messages, at the same rate.
- *End holders that are older than 10 s when someone waits.* A flood of 600 KB a second wins again, and a crowd behind a slow line finishes nothing.

**Cost.** Beside such a flood a stream's first long message takes 20 s more, and has 25 s left. Members of a slow crowd who have waited 20 s may end each other, where they might have had a turn later.
The 2 MiB, for each of two destinations that share a pool, are taken from the other pools for messages, and from a published address's memory for handshakes.

**What remains by nature.** A flood that sends several times as fast as the honest sender still fails its long messages. About 20 datagrams a second, of tiny messages behind a gap, still make other streams send one message at a time, which fails none.

**Rerun.** Only in virtual time, as in the review. `HoardingTest` now also has floods of 0.2 to 1.5 MB a second.

**Attacked.** The overflow memory [ended messages that had got their turn](overflow-ends-reserved-message.md), which is mended. Seven slow crowds, of 235 senders in all, then had 207 messages delivered, and 198 without that memory:
three crowds gained 4 to 7, and three lost 2 to 4. `FaultSearchTest` now has such a crowd under faults, and no message was lost, doubled or left without an outcome.
