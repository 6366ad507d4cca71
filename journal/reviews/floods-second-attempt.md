# Another attempt to silence a router from one machine

2027-01-05. About 50 minutes, much of it spent waiting for tests, by someone who wrote none of the defences. That is short of the hour that was wanted.

It covered the streaming layer and the proof of work, by reading and by attacks in virtual time. Links, tunnels and floodfills were left to the siege.

No way was found to stop a router, to keep all newcomers from an address, or to lose, double or reorder a message. These ended or slowed other people's streams:

| attack | outcome |
| --- | --- |
| Pulse the price of a place | [Mended](../bugs/pulsed-price.md) |
| Use streams and make them grow | [Mended](../bugs/growth-ends-light-streams.md), and [later](../bugs/places-taken-without-notice.md) for a stream that has just grown by more, unless [the flood is answered](../bugs/answered-flood-ends-transfers.md) |
| Fill three addresses of one pool | [Mended later](../bugs/places-taken-without-notice.md) |
| Send a caller notice after notice | [Mended](../bugs/notices-starve-other-work.md) |
| Fill the overflow memory behind a message | [Mended](../bugs/overflow-ends-reserved-message.md) |
| Say "busy" in front of a slow application | [Mended](../bugs/window-counts-the-application.md) |

With those cures, the siege ran for ten minutes on three cores. It gave 600 of 600 messages and 120 of 120 visits, with no reserved cell dropped, in 267 MiB.
The fuzzer's new target, `places`, took 64,000 inputs and found nothing.
