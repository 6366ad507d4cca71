# A relay behind a NAT without a hairpin cannot reach itself

    Findings: new
    Status: fixed
    Test: GapTest
    Found by: a model testing b664abbb

**How it showed.** Six relays were at home, with forwarded ports and NATs that do not turn a packet for their own public address round. 7 to 13 of 18 `open`s failed after 55 s, and a third of first messages took 3 to 20 s.

**The cause.** An endpoint that was also the gateway or the floodfill sent to its own public address, through the NAT.

**The cure.** The packets of a link from a router to its own identity, at the address that it is listed with, stay in memory (`Loopback`). The address is checked because a lease can name any, and a link from there would count as that subnet's.
On real processes all 18 opened, and none of 40 first messages took over 3 s.

**What it costs.** A millisecond each way. Such packets still count against the uplink, as before.
