# A surge stalls conversations

    Findings: K15
    Status: open
    Test: OverloadTest

When many new destinations send long messages at the same moment through slow relays, other people's messages can take 10 to 20 s
for the first quarter of a minute, and the audit's `overload` plan can fail `goodput_holds`. At a router whose own line the surge fills, some fail with `timeout` for as long as it lasts.

**What is mended.** The [refusals](bug-surge-refuses-ordinary-streams.md), which were the other half of this finding.

**How it shows.** `verify/audit/run overload --routers 20` passed on seed 1, before that cure. After it, seed 2 confirmed 21.3 messages a second
in the first 15 s, against 25.7 before, on cores that another run could share. No message between undisturbed ends failed in either.

**Cause.** In that record no conversation waited for admission. The crowd had 216 messages of 32 KiB accepted in 5 s, and the median wait
*in the network* rose from under 0.1 s to 7 s. Each such message fits a stream's first window, so 7 MB is on its way before any relay can
report a queue. The test shows the same in virtual time: 45 of 126 short messages are confirmed within 5 s.

**To try next.** Neither was built. A slow start for a new destination's transfers would have to begin at about 8 kB a second, by arithmetic,
which every upload would pay for. Relays that serve tunnels within their reservation, or older ones, first [did best before](surge.md).

**A longer surge,** of 120 s on real routers at `4e1dd2ff`, made 182 of 2,243 ordinary messages time out, and the median wait reached 26 s. Seventeen of the 20 streams
that failed were from one router, with a full line of 2 Mbit/s and 130 tunnels of its own. That was not traced further.
