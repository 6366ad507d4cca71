# A line that came up just after a start showed the router to many relays

    Findings: new
    Status: fixed
    Test: StandInTest

**How it showed.** Stated by the author of [the cure for outages](cards-and-new-guards-see-restarts.md), and shown by its second reader on real processes. Two hosts among twenty relays got their line 6 s after they started. They sent to 20 and 19 relays, where a plain restart showed them to ten.

**Cause.** A router that heard nobody at its start dialled all of its cards, and then swept through its saved peers, 8, 16 and then 32 at a time, for promise 4. Each dial was repeated for 2 s, so all of a round saw the line come up.

**Fix.** `PeerSweep` tries one peer every 100 ms, with a single packet (`Links.dialOnce`), while the guards are pinged. The first packet from anybody stops it for 1 s, in which the guards answer if they are up.
Holders come first, since they see a start anyway. The cards are swept like other peers, and are no longer all dialled at once.

In the same run on real processes, the two hosts sent to ten relays each, as at a plain restart. With all ten that it had been sending to dead, a restarted router was reached in 10 s.

**Cost.** The sweep begins 2 s sooner, and 255 peers take 25 s where they took 20. A list of under 128 is gone through two or three times, since a packet may be lost. In a longer one, a lone survivor whose packet is lost is found only by the slow search that follows.

**Simulated,** with the cures for holders. `sim --explore --seed 101000000` failed none of 120 seeds with `--unlisted`, and none of 100 without. No restart took over 25 s.

**Elsewhere.** Those that are tried within a round trip of the line's return [still see it](few-see-every-restart.md). So do the cards of a router that has no guards yet, as at any first start.

**Attacked.** A second reader read the sweep, and started sources and desks whose line came 6 to 11 s late, on real processes. The sweep held, but [the search after it got their calls refused](needless-refusals.md).
The fault search failed none of 200 seeds from 104000000 with `--unlisted`, and none of 150 without. Read, and not shown: a peer that keeps silent, and was tried over a second before anybody answered, has seen the start and is no witness.
