# How a link repairs losses, backs off and gives up

*Begun on 2027-01-04, at `c568016`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

The window and the reordering allowance here have been [replaced](link-congestion-control.md).

Unless it says otherwise, each figure is from virtual time on the test network of `core.link`, with one seed, driven by a
throwaway loop. `mvn -pl core test -Dtest='PacingTest,LivenessTest'` runs the same set-ups, the lossy one more briefly.

## Congestion: delay first, loss second

A busy destination needs thousands of packets a second over paths that lose packets at random. Frames a second, from the
fourth second to the ninth, with a 300 ms round trip, 5 ms jitter and a 50 Mbit/s uplink; and a minute through a 4 Mbit/s
bottleneck that the pacer does not know of:

| rule in `CongestionWindow` | 0.5% loss | 2% loss | bottleneck: delivered, dropped |
| --- | --- | --- | --- |
| Reno: halve in a round with loss, else add a packet | 50 | 42 | 23,956, 223 |
| delay first (kept) | 4,746 | 4,677 | 24,074, 334 |

The price: behind a bottleneck with under 50 ms of buffer, a link stops growing at 6% loss but shrinks only at 25%, so it is
unfair to TCP there. That was not measured. The operator's uplink rate is the first defence.

## Reordering

The first allowance for reordering was four deviations of the round trip. With 5 ms of jitter and 0.5% loss, it resent 468
frames where about 180 were lost. Only acks of a *newest* packet are timed, and those are the fast ones, so the deviation
reads low. Eight deviations resent 172. Starting the deviation at 1/32 of the round trip was also a wrong guess: it delayed
a young link's first repair by 11 ms, and the timeout's 20 ms margin already covers a young link.

## Death

A link should fail within about two seconds, but not on a line that is only bad. With 20% loss each way, a 400 ms round trip
and one frame a second for 200,000 seconds:

| rule in `Liveness` | links wrongly failed |
| --- | --- |
| 8 probes, 250 ms apart | 8 |
| 14 probes, 160 ms apart (kept) | 0 |

Counting probes makes a clock unnecessary: 14 spaced probes take the two seconds anyway, and a frozen router sends none.
Silence alone misses two cases, a neighbour that cannot hear us and a path that drops only big packets, so each has its own
longer limit. An idle held link costs 0.57 packets a second, both directions together.

## Cost

Real time, shared machine, real cryptography, no sockets; 1,100-byte frames through a relay, as thread CPU time for one hop
(sealing, opening and the ack), after warm-up:

| | tiered | C1 | bytes allocated |
| --- | --- | --- | --- |
| 32 frames a turn | 3.4 µs | 3.9 µs | 0.00 |
| one frame a turn | 4.6 µs | 5.6 µs | 0.05 |

Earlier runs of the same loop, on a busier machine, took up to 1.6 times as long.
