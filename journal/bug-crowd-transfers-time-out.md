# In a surge, the crowd's own long messages time out and are not refused

    Findings: new
    Status: open
    Test: OverloadTest

When many destinations send long messages through relays that are too narrow for them, over a quarter of those that are accepted fail within the minute. They should be refused.

**How it shows.** Seventy destinations each keep four messages of 32 KiB under way, among 20 relays of 2 Mbit/s. In one minute of virtual time, a minute and a half into the surge, 142 failed and about 340 were confirmed.

**Cause.** By reading. [Transfers give way](bug-surge-stalls-conversations.md) down to 250 bytes a second, and such a message needs over 600 by itself. Admission counts streams, and does not know how long their messages will be.

**What was tried.** [The opening window](bug-lasting-overload.md) is in the figures above. It lets one stream start every 10 s, which is more than that rate can carry.
Holding back every new stream while transfers are behind was not tried, since it would refuse short messages too.

**What to try next.** Let `send` refuse a long message if the transfers already accepted, at the rate at which their bytes have lately been acknowledged, would leave it no time. `hasRoom` would have to take a size.
