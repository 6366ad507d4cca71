# A burst on a very narrow line can still lose an accepted message to its deadline

    Findings: new
    Status: open
    Test: sim --explore --loads, on thousands of seeds. No seed is known to fail today
    Found by: the search of loads

Twelve of the seeds 10,001 to 13,000 fail so. Every failure is explicit.

| seeds | the burst |
| --- | --- |
| 10682, 11347, 11778, 11794, 12129 | long messages to a downlink of 128 kbit/s, and once 500 |
| 11569, 12554, 12852, 12925 | 100 or 500 new streams to a downlink of 128 kbit/s |
| 11922, 12747 | uploads on an unstated line of 128 kbit/s |
| 11226 | one live address among 1,000 offline ones, on 500 kbit/s |

Only 10682 was traced. One stream sent nothing for 12 s while newer ones to the same peer did, and its last two fragments then met timeouts of 11 s. The first window alone is ten seconds of such a line.

**To try.** Let a late transfer keep the peer's window from newer ones, when its own lease's window is shut.

**Since then** [five causes](../decisions/one-admission.md#bursts-to-and-from-128-kbits) have been cured, with `BurstsTest.aHundredNewStreamsToANarrowDownlink` and two tests in `PeerAllowanceTest`. The seeds above no longer name the same runs.
Long messages to 128 kbit/s still take up to 44 of their 45 s, so it stays open.

At 433b07b2, one of the 60 seeds from 84000 failed, as it does at 8c850001. In 84031, three messages to live addresses among 3,000 offline ones timed out, on 500 kbit/s.

That one [is mended](lookups-starve-streams.md). Since then, the 43 first seeds from 891000 that have a line of 128 kbit/s and no list all passed. That is too few to close a bug of 12 in 3,000, and leaves no case to mark as expected to fail.
