# A long message times out if congestion grows after it was accepted

    Findings: new
    Status: open
    Test: TransferPacingTest

[Admission](bug-crowd-transfers-time-out.md) judges a long message by the rate at that moment. If the rate then falls and stays low, the message fails with `timeout` within the minute. Promise 1 holds, and no relay drops a cell.

**How it shows.** Found by the author of that cure, in virtual time. Of a crowd's messages of 128 KiB, over half fail in the first 90 s of a surge, and one in six later. Of those of 32 KiB it is 3%.

**Why no rule of admission prevents it, with the tunnels that a sender has.**

1. Take two runs that are the same until a message is offered. In one the network stays quiet, and in the other a surge begins just afterwards. The sender must decide alike in both.
2. In the second run, its tunnels may get no more than they have reserved. For the ordinary class that is 40 cells and one every 2 s, about 65 KB of each tunnel in a message's time.
3. So a sender that never lets an accepted message time out must refuse whatever is longer than its reservations carry, even in a quiet network. Messages may have 1 MiB.

**A second reader** agrees with the three steps, but they do not show that no fix is possible.

- They cover only messages that are longer than the reservations. One of 32 KiB is not, and times out because its sender slows to 250 bytes a second, which is half of what one ordinary tunnel has reserved.
- Reservations are not fixed. The next class carries nearly 1 MB in a message's time, so a sender could accept a long message once it has such tunnels. That would cost a build, and show relays that it has much to send.
- On real processes, messages also time out when the only congestion is the sender's own narrow line, since all that comes before the second report is accepted. On 128 kbit/s, one of four messages of 256 KiB did, and one or two of six byte streams were reset.
  On 64 kbit/s a tip with a file of 700 KiB ended after 72 s with "It may have arrived"; probably no chunk can arrive in time there. It was no better before admission.

**What could make it rarer.** An accepted message could keep the rate that it needs, up to its tunnels' reservations. A crowd's floors add up, though, which is how [surges stalled conversations](bug-surge-stalls-conversations.md). It was not tried.
