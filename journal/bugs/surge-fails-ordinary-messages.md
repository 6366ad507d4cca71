# In a surge of newcomers, more than one ordinary message in a hundred fails

    Status: open
    Test: verify/harness/run router surge

R45 is broken on real processes. Every failure is explicit, and the five promises hold. One run each:

| | ordinary messages that failed | of those, timed out |
| --- | --- | --- |
| [the one controller](../decisions/one-controller.md) as first merged, seed 31101 | 546 of 2,373 | 297 |
| with stricter admission, seed 5, and the surge cut to 60 s | 115 of 1,884 | 4 |
| and the two changes below, seed 11. Two networks shared four cores, and seemed short of CPU at the onset | 431 of 2,395 | 0 |
| the other of those two, with an allowance of 2,500 for conversations | 723 of 2,657 | 0 |

In the third, 233 were `peer_full` from mailboxes, and 197 were `no_capacity`.

**What the routers' counts show.**

- Before the surge, the lines are already over half full, since mail now goes to three hosts. In the surge most are 80 to 95% full.
- The queue that holds an ordinary sender back is mostly at its own uplink. Its router relays too, and its own tunnels are sure of only two slots in nine: 55 kB/s, of which ordinary traffic needs about 25. The newcomers' publications, lookups and transfers take the rest.
- Retries for four restarted addresses took 95% of one sender's window, since every first contact with a peer that had just started was urgent. They now have a window of their own.
- Transfers that were 20 s old went on as conversations, and took up to half of their bytes. They now take only what they need to be in time.
- Each newcomer's first two messages of 32 KiB still count as conversations.

A copy of the plan in virtual time, without restarts, floodfills' work or real mailboxes, failed at most 11 messages in 2,500, and none with the first row's code. So it shows nothing, and was not kept.

**To try next.** Give a relay's own tunnels a slot of its best-effort class. Admit no transfer for some seconds after congestion was widespread: reports are noisy, so among seventy newcomers some always see a good moment.

**[Later checks](../reviews/promise-checks.md)** ran this plan among six others on six saturated cores. At cf72fa38 (seed 52101), 529 of 2,354 failed, 270 by timeout.
At ccc01354 (seed 52201), with the stricter admission, **1,346 of 3,656** did: 679 with `no_capacity`, 337 by timeout, 306 with `peer_full` and 24 with `stream_closed`. That run was [failing before the surge](refusals-without-a-surge.md).
