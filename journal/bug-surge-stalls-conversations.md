# A surge stalls conversations for its first seconds

    Findings: K15
    Status: open
    Test: OverloadTest

When many new destinations send long messages at the same moment through slow relays, other people's messages can take 10 to 20 s
for the first quarter of a minute. They are delivered, and the audit's `overload` plan can fail `goodput_holds`.

**What is mended.** The [refusals](bug-surge-refuses-ordinary-streams.md), which were the other half of this finding.

**How it shows.** `verify/audit/run overload --routers 20` passed on seed 1, before that cure. After it, seed 2 confirmed 21.3 messages a second
in the first 15 s, against 25.7 before, on cores that another run could share. No message between undisturbed ends failed in either.

**Cause.** In that record no conversation waited for admission. The crowd had 216 messages of 32 KiB accepted in 5 s, and the median wait
*in the network* rose from under 0.1 s to 7 s. Each such message fits a stream's first window, so 7 MB is on its way before any relay can
report a queue. The test shows the same in virtual time: 45 of 126 short messages are confirmed within 5 s.

**To try next.** Neither was built. A slow start for a new destination's transfers would have to begin at about 8 kB a second, by arithmetic,
which every upload would pay for. Relays that serve tunnels within their reservation, or older ones, first [did best before](surge.md).
