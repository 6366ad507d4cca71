# Failures that were seen once, and not explained

    Findings: K18
    Status: open
    Test: verify/audit/small

Several runs on real processes once showed failures, long waits or slowly rising memory that nobody has explained. None has been reproduced, so no test shows them; the script above is the one in which the second was seen.

| what | now |
| --- | --- |
| [4.1% of an `everyday` failed](real-processes-after-15ca741.md) with no fault | Not run again |
| [Receipts never came](small-network-on-real-processes.md) for over 100 s | Not traced. The stream that was stuck for lack of a route (Z1) looks the same from outside, and is mended |
| [Memory rose by 1 MB an hour](quiet-links-and-quick-acks.md) after 114 minutes | 56 simulated hours showed no growth in `core`. The daemon and the JVM have not been examined |
| [A worst minute of 17 s](busy-machine.md), and [21 failures in one `unsteady`](smaller-receipts.md) | Not run again |
| [`outage` 812 went from 58 failures to 537](scenarios-after-15ca741.md) | Not run again |
| A disk whose 24 saved guards are all gone | Explained and mended, as F1 |

Nothing has been tried for the rest. Next: repeat those runs on the present code, and run one real router for a day with native memory tracking.
