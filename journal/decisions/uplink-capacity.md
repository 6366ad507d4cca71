# Finding out what the uplink carries

*Begun on 2027-01-05, at `9d9dccf`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

Everything here is simulated. It replaces the gauge and the witnesses of [a line that narrows](narrow-lines.md).

**The problem.** A router believed `--up-kbit`, or 8,000 kbit/s. It noticed a narrower line only at 45% loss, and a modem with a second of buffer loses nothing until
the household has long been suffering. Loss is also what a neighbour can fake best: three hostile floodfills of eleven held a 100 Mbit/s relay at 300 kbit/s.

## The design

A queue in our own modem delays *every* packet. So the least one-way delay over several neighbours bounds it, and a liar cannot raise a minimum. And while the queue is not empty,
the bytes sent between two pings, over the time between their arrivals, are the line's rate, without trusting anyone's acks. [The rules](../../docs/protocol/links.md#the-uplink) follow from these two.

Options that were reasoned through, and not built:

| option | why not |
| --- | --- |
| the least delay over all links | a link that is born during a queue takes it for its path, and a relay always has such links. On an idle router an attacker supplies all the samples |
| one window for all links | frames to dead neighbours would hold it for seconds |
| the highest delivery rate | a line that is seldom full never shows it, and whoever withholds acks lowers it |
| guards as reflectors | a floodfill could tell from not being asked that a router hosts a destination (finding 33) |

## What it does

Twice the line's rate is offered, over twenty neighbours, and nothing is stated. From the tenth second to the fortieth (`CapacityEstimatorTest`):

| line | used | queue in the modem, ms: median, p90, most | first version: median, p90 |
| --- | --- | --- | --- |
| 256 kbit/s, buffer 1,500 ms | 0.97 | 26, 74, 121 | 338, 1,165 |
| 1,500 kbit/s, buffer 1,500 ms, jitter 70 | 0.97 | 11, 36, 57 | 377, 1,279 |
| 4,000 kbit/s, buffer 600 ms, jitter 40 | 0.98 | 12, 35, 49 | 98, 376 |
| 4,000 kbit/s, buffer 200 ms, 10% loss | 0.98 | 5, 57, 81 | 103, 200 |
| 40,000 kbit/s, buffer 600 ms | 0.98 | 1, 49, 61 | 171, 172 |

Two other seeds gave p90s of 25 to 74 ms, and once a peak of 580. On an earlier version, in `real-lines` at 300 routers, a sample of 14 of the 52 times that an estimate was lowered had lines of 1,500 at 1,477 to 1,524 and lines of 8,000 at 7,957 to 8,083. In `everyday`
and `attachments`, where lines are as stated, it was never lowered. Jitter of 100 ms, stalls, a longer route, 20% loss, forty deaf strangers, and all neighbours but one reflector behind
real queues each leave it untouched in the test.

## Wrong guesses

- **Doubling the growth with each calm measurement.** The signal comes two measurements late, by when the estimate was twice the line. That is the first version's column.
- **Jitter as the mean step between samples.** A growing queue makes large steps too, and so hid itself. Only steps that reverse count now.
- **That a steady delay can be ignored.** Windows can hold a queue steady (the last row). But a new route looks the same, and lowering on it would spiral down. Hence the trial at a lower pace.
- **That the loss detector knows of overflow.** Quiet links repair by probes, which it does not count, so a full buffer of 200 ms passed for a foreign delay, and some servers kept
  100 Mbit/s on a line of 512 kbit/s. It now compares what was acknowledged with what was sent. With a fifth of 250 lines narrowed for 45 s, packets dropped at
  the modems fell from 23,740 to 8,424. Messages that failed did not: 1,484, then 1,513.
- **That twice what was sent is enough headroom.** A relay promises half of its estimate, so a server that is not told its line never draws the load that would show it. With eight times,
  until the line has once been full, `sim --explore --calm --max-routers 300 --seed 13` went from a p99 of 10.6 s to 5.5 s. It still failed.

## What is left

- A line is found out only under load, so a thin relay claims 8,000 kbit/s until its first burst, and a wide one that is lightly used claims too little. The estimate is not saved.
- A line that narrows to a quarter of its load takes up to 6 s to find, since the pings are lost with the rest.
- A policer without a queue is not found at all. Another machine's upload counts as our own queue, so the router yields to it, down to 200 kbit/s. Neither was measured.
- One hostile reflector can hide a queue. All four together can lower the estimate, until their ten minutes are up.
