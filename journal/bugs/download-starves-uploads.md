# A download keeps the same address from uploading

    Findings: new
    Status: fixed
    Test: DownloadTest
    Found by: a model testing b664abbb

**How it showed.** An address on a line of 4 Mbit/s down and 1 up received a long download, and meanwhile sent six messages of 100 kB to someone else. The first waited 25 s, the rest crawled, and some were refused, with a fifth of the uplink in use.

**The cause.** The download filled the downlink, so its inbound tunnels reported queues. Those counted as congestion of the whole network, which shrinks the outbound windows of both pools.

**The cure.** While a transfer comes in, an inbound tunnel's queue counts as that transfer's own, as an outbound one's already did. On real processes the six arrived in 8 s, twice, with over 900 kbit/s of the uplink in use.

**What it costs.** An address that is downloading learns of widespread congestion only from its outbound tunnels. A download of under 24 cells a second is not seen as a transfer, so this does not help on lines under about 250 kbit/s.
