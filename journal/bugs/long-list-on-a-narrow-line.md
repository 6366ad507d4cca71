# A narrow line may refuse every live address of a long list

    Findings: new
    Status: open
    Test: BurstsTest.alsoOnANarrowLine (expected to fail)
    Found by: the search of loads

An application on 128 or 256 kbit/s writes to 12 live addresses among 1,000 or 3,000 offline ones. The line has time to look up 120 to 300 of them, and the rest get `no_capacity`. Often all 12 are among the rest.

Nothing that was accepted for a live address fails, so the five promises hold. The search counts it as a failure, since nothing was delivered.

[The decision](../decisions/one-admission.md#a-long-list-on-a-narrow-line) has what was tried, and the argument that no design passes by more than chance.

**A second reader** agrees that no promise is broken, and that the best design would fail one such burst in 90. But this one tries 120 to 300 addresses of a possible 935, and so misses all twelve in 28 to 61% of them. So it stays open as a shortfall, and the judge is unchanged.

**To try.** Look an address up once before its message is accepted, and let denials wait while others do. Within the 30 s that a new stream waits, that could try 510.

**It has widened to unstated lines of 500 kbit/s,** since [an untested estimate counts an eighth](../decisions/one-admission.md#bursts-to-and-from-128-kbits) for conversations too. These are seeds 30115 to 30124 of the plan that `--loads --seed 30115` draws:

| | runs in which no live address is accepted |
| --- | --- |
| b46096454 | 2 of 10 |
| an estimate also counts as far as [neighbours acknowledge it](../decisions/long-messages.md#before-it-was-merged), as now | 4 |
| no margin for conversations (not kept) | 0, but in one of them 14 messages failed, so some were not the list's |

The margin decides the first batch, which is 96 streams. Acknowledgements confirm the line within 3 s, but by then the batch's own lookups have made queues, and the stricter rule for those applies.
Without the margin, hundreds of new streams to live addresses would be accepted on an overestimated line, and time out. A refusal is the lesser harm, so it stays until addresses are looked up before their messages are accepted.

**At bcc6e46f,** with unstated lines, no live address was accepted in 2 of 6 runs with 1,000 offline ones on 128 kbit/s, and in 4 of 6 with 3,000, on both 256 and 500 kbit/s.

Five of 260 new seeds of `--loads` failed so, at c1c7459d and 3ecf07b8: 184028, 185016, 185026, 185047 and 185192.
