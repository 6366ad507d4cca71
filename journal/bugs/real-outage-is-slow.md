# On real processes an outage's p99 is ten times the floor

    Findings: new
    Status: open
    Test: ./hollowmere bench scenarios/outage.json --routers 100 --set warmup_s=60

Nothing failed, and no promise was broken. But at d44848da the p99 was 15.9 s and 14.6 s, on seeds 6101 and 6102, against a floor of 1.56 s. `179b17f6` had 2.6, 3.0 and 9.1 s, on a quiet machine and another seed.
The simulator gives the same scenario, at the same size, at most 1.35 times the floor. So it misses something, and the controller was tuned only there.

The two networks ran side by side, on seven and eight cores. The machine was 61% busy, and 91% at worst.

| | 6101 | 6102 |
| --- | --- | --- |
| p50; p90, ms | 831; 2,093 | 809; 2,952 |
| builds tried; refused | 19,623; 8,160 | 25,126; 10,490 |

In 6102 a repair's p99 was 15.3 s, and a lookup's 7.3 s.

**The cause was not traced.** Two builds in five were refused, so repairs may be waiting for relays that will take a tunnel. First run both commits alternately on a quiet machine, and count the refusals by their reason.
